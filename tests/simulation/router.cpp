#include "simulation/router.hpp"

#include <algorithm>
#include <utility>

namespace syntick::simulation {
namespace {

constexpr size_t kBucketCount = 4096;
constexpr int64_t kIdleTimerMs = 120'000;
constexpr int64_t kPollIntervalMs = 1000;
constexpr int64_t kListenerTimeoutMs = 15'000;

}  // namespace

Router::Router(Context& context, std::deque<Node>& nodes) : context_(context) {
  for (Node& node : nodes) {
    if (node.is_server()) server_routes_.push_back({&node});
  }
  while (buckets_.size() < kBucketCount) {
    buckets_.push_back({server_routes_[buckets_.size() % server_routes_.size()].server});
  }
  context.schedule_periodically(kPollIntervalMs, [this] {
    for (ServerRoute& route : server_routes_) update_server(route);
  });
}

Node* Router::select_filter(const Flow& flow) const {
  if (filters_in_path_.empty()) return nullptr;
  return filters_in_path_[(compute_flow_hash(flow) >> 32) % filters_in_path_.size()];
}

Node& Router::select_server(const Flow& flow) {
  Bucket& bucket = buckets_[get_bucket_index(flow)];
  bucket.use_time_ms = context_.get_time_ms();
  return *bucket.server;
}

size_t Router::get_bucket_index(const Flow& flow) const {
  const size_t shift = context_.options.defect == Defect::kUnstableRouting ? filters_in_path_.size() : 0;
  return (compute_flow_hash(flow) + shift) % kBucketCount;
}

void Router::remove_filter(Node& filter) {
  FilterRoute route = filter_routes_[&filter];
  route.is_removed = true;
  update_filter(filter, route);
}

void Router::set_ejected(Node& filter, bool is_ejected) {
  FilterRoute route = filter_routes_[&filter];
  route.is_ejected = is_ejected;
  update_filter(filter, route);
}

void Router::withdraw_filter(Node& filter) {
  FilterRoute route = filter_routes_[&filter];
  route.is_announced = false;
  update_filter(filter, route);
}

RouteState Router::get_state(const Node& filter) const {
  const auto entry = filter_routes_.find(&filter);
  if (entry == filter_routes_.end()) return RouteState::kAbsent;
  if (entry->second.is_removed) return RouteState::kRemoved;
  if (entry->second.is_ejected) return RouteState::kEjected;
  return entry->second.is_announced ? RouteState::kInPath : RouteState::kAbsent;
}

void Router::update_filter(Node& filter, FilterRoute route) {
  filter_routes_[&filter] = route;
  if (get_state(filter) != RouteState::kInPath) {
    std::erase(filters_in_path_, &filter);
  } else if (std::ranges::count(filters_in_path_, &filter) == 0) {
    filters_in_path_.push_back(&filter);
  }
}

// The rule of `announce_table`, without `peer`.
void Router::update_server(ServerRoute& route) {
  Node& server = *route.server;
  const int64_t now_ms = context_.get_time_ms();
  const bool follows_readiness = context_.options.defect == Defect::kRouteFollowsReadiness;
  if (follows_readiness ? server.is_ready() : server.has_listener()) {
    route.service_time_ms = now_ms;
    if (!std::exchange(route.is_announced, true)) announce_server(server);
  } else if (now_ms - route.service_time_ms >= kListenerTimeoutMs &&
             (follows_readiness || server.get_connection_count() == 0)) {
    if (std::exchange(route.is_announced, false)) withdraw_server(server);
  }
}

void Router::withdraw_server(const Node& server) {
  if (std::ranges::none_of(server_routes_, &ServerRoute::is_announced)) return;
  context_.count_event("servers withdrawn");
  for (Bucket& bucket : buckets_) {
    while (bucket.server == &server) {
      const ServerRoute& route = server_routes_[context_.random.draw_below(context_.options.server_count)];
      if (route.is_announced) bucket = {route.server, bucket.use_time_ms, context_.get_time_ms()};
    }
  }
}

// Takes only idle buckets.
void Router::announce_server(Node& server) {
  const int64_t now_ms = context_.get_time_ms();
  size_t remaining_count = kBucketCount / server_routes_.size();
  for (Bucket& bucket : buckets_) {
    if (remaining_count == 0 || now_ms - bucket.use_time_ms < kIdleTimerMs) continue;
    bucket = {&server, bucket.use_time_ms, now_ms};
    --remaining_count;
  }
}

}  // namespace syntick::simulation
