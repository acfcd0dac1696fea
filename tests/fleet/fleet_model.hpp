// A fleet whose counters follow from a few rates and faults, for the judgements that need no probes.
#pragma once

#include <random>

#include "fleet/status/view.hpp"
#include "support/keyrings.hpp"

namespace syntick::test {

struct ModelNode {
  Keyring keyring = make_keyring();
  int64_t clock_offset_ms = 0;
  std::string error{};
  bool is_program_detached = false;  // it drops every packet uncounted
  bool drops_syn_acks = false;
  bool drops_segments = false;
  bool fails_to_open = false;  // after it has validated the cookie
  double shed_share = 0;
  NodeStatus status{};
};

class FleetModel {
 public:
  static constexpr int64_t kPollIntervalMs = 250;

  // The filters come first.
  explicit FleetModel(size_t filter_count = 1, size_t server_count = 4) : filter_count_(filter_count) {
    for (size_t index = 0; index < filter_count + server_count; ++index) {
      const bool is_filter = index < filter_count;
      const std::string name =
          is_filter ? "filter" + std::to_string(index) : "server" + std::to_string(index);
      nodes.push_back({.status = {.node = {.name = name, .admin = "", .is_filter = is_filter},
                                  .report = {},
                                  .is_filter = is_filter,
                                  .is_ready = true,
                                  .services = {"192.0.2.1:443"}}});
    }
    set_routes(RouteState::kInPath);
  }

  void set_routes(RouteState state) {
    for (size_t index = 0; index < filter_count_; ++index) routes[nodes[index].status.node.name] = state;
  }

  // Advances by one poll interval.
  std::vector<NodeStatus> poll_nodes() {
    time_ms += kPollIntervalMs;
    send_traffic();
    std::vector<NodeStatus> statuses;
    for (ModelNode& node : nodes) {
      node.status.uptime_ms += kPollIntervalMs;
      KeyringState state = make_state(node.keyring);
      node.status.report =
          make_report(node.status.node.name, state, master, read_clock(time_ms, node.clock_offset_ms));
      const NodeStatus failure{.node = node.status.node,
                               .report = {.name = node.status.node.name, .error = node.error},
                               .is_connection_refused = node.error == "refused"};
      statuses.push_back(node.error.empty() ? node.status : failure);
    }
    return statuses;
  }

  Keyring master = make_keyring();
  std::vector<ModelNode> nodes;
  RouteStates routes;
  int64_t time_ms = kSlotStartMs;
  double player_rate = 200;
  uint64_t forged_syn_rate = 0;

 private:
  void send_traffic() {
    std::vector<ModelNode*> filters;
    for (size_t index = 0; index < filter_count_; ++index) {
      if (routes[nodes[index].status.node.name] == RouteState::kInPath) filters.push_back(&nodes[index]);
    }
    for (ModelNode* filter : filters) count_syns(*filter, forged_syn_rate / 4 / filters.size());
    for (size_t index = filter_count_; filters.empty() && index < nodes.size(); ++index)
      nodes[index].status.counts.syns += forged_syn_rate / 4 / (nodes.size() - filter_count_);
    for (int count = player_rate > 0 ? std::poisson_distribution(player_rate / 4)(random_) : 0; count > 0;
         --count) {
      connect_player(filters.empty() ? nullptr : filters[random_() % filters.size()],
                     nodes[filter_count_ + random_() % (nodes.size() - filter_count_)]);
    }
  }

  // Returns whether the last one was answered.
  bool count_syns(ModelNode& filter, uint64_t count) {
    Traffic<uint64_t>& counts = filter.status.counts;
    const auto shed_count = static_cast<uint64_t>(static_cast<double>(count) * filter.shed_share +
                                                  std::uniform_real_distribution()(random_));
    counts.syns += count;
    counts.service_packets += count;
    counts.shed_syns += shed_count;
    return shed_count == 0;
  }

  void connect_player(ModelNode* filter, ModelNode& server) {
    if (filter != nullptr) {
      if (filter->is_program_detached || !count_syns(*filter, 1) || filter->drops_syn_acks) return;
      Traffic<uint64_t>& counts = filter->status.counts;
      ++counts.service_packets;
      ++counts.completions;
      if (filter->drops_segments) return;
    }
    if (server.drops_segments) return;
    ++(filter != nullptr ? server.status.counts.completions : server.status.counts.syns);
    if (filter == nullptr || !server.fails_to_open) ++server.status.counts.connections_opened;
  }

  size_t filter_count_;
  std::mt19937_64 random_{1};
};

}  // namespace syntick::test
