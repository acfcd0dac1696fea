#include "directory/directory.hpp"

#include <malloc.h>
#include <net/if_arp.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "base/capabilities.hpp"
#include "base/errors.hpp"
#include "base/link.hpp"
#include "base/log.hpp"
#include "directory/connections.hpp"
#include "keyring/watcher.hpp"

namespace syntick::directory {
namespace {

constexpr int64_t kFeedIntervalMs = 100;
constexpr int64_t kMinFeedIntervalMs = 20;  // while the phase changes
constexpr int64_t kPollIntervalMs = 10;
constexpr int64_t kInspectionIntervalMs = 1000;
// A report and a lookup of the routes take time for each peer, so each this many peers skip one more.
constexpr size_t kPeersPerSkippedInterval = 128;
// For each report and direction. One stall of this server makes all its peers' feeds stale.
constexpr size_t kMaxLoggedPeerCount = 16;

}  // namespace

Directory::Directory(Node& node, const DirectoryConfig& config, const ServiceSet& services)
    : watcher_(node.get_keyring_watcher()) {
  node.add_status_section("peer", [this] { return describe_peers(); });
  node.add_status_section("directory", [this] { return describe_directory(); });
  if (config.peers.empty()) {
    remove_attached_program();
    return;
  }
  raise_file_limit();
  program_.emplace(config.size_mib);
  set_config(config, services);
  add_metrics(node.get_metrics());
  node.add_worker("connections", [this](WorkerContext& context) { inspect_host(context); });
  node.add_worker("feeds", [this](WorkerContext& context) { exchange_feeds(context); });
  node.add_readiness_check([this]() -> std::optional<std::string> {
    if (!awaits_first_feeds()) return std::nullopt;
    return "the session directory is waiting for its peers' feeds, for at most owner_timeout_s";
  });
}

void Directory::add_interface(const Interface& interface, int steering_program) {
  if (!program_) return;
  if (get_link_type(interface) != ARPHRD_ETHER || steering_programs_.size() == kMaxServiceInterfaceCount) {
    throw InputError(fmt::format(
        "session forwarding needs Ethernet interfaces, at most {}; remove `peer`, or interface {}",
        kMaxServiceInterfaceCount, interface.name));
  }
  DirectoryState& state = program_->get_state();
  if (steering_programs_.empty()) state.service_mac_address = read_link(interface.index).mac_address;
  uint32_t* position = state.service_interface_indexes + steering_programs_.size();
  *position = interface.index;
  std::fill(position + 1, std::end(state.service_interface_indexes), 0);
  steering_programs_[interface.index] = steering_program;
}

void Directory::set_config(const DirectoryConfig& config, const ServiceSet& services) {
  if (!program_) {
    if (config.peers.empty()) return;
    throw InputError("the first `peer` needs a restart, which loses no connection");
  }
  require_unused_removals(config);
  const std::scoped_lock lock(mutex_);
  settings_ = std::make_shared<const Settings>(Settings{config, services});
  has_peers_ = !config.peers.empty();
}

void Directory::require_unused_removals(const DirectoryConfig& config) const {
  std::vector<Owner> removed_owners;
  if (config.peers.empty()) removed_owners.push_back(kSelf);
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [owner, peer] : report_.peers) {
      if (std::ranges::count(config.peers, peer.endpoint) == 0) removed_owners.push_back(owner);
    }
  }
  if (removed_owners.empty() || !has_peers_) return;
  const auto counts = count_moved_sessions(program_->get_buckets());
  uint64_t count = 0;
  for (const Owner owner : removed_owners) count += counts[owner];
  if (count == 0) return;
  throw InputError(fmt::format(
      "{} moved sessions depend on the removed peers; wait until they end, or restart the server to end them",
      count));
}

// All that waits for the kernel's locks.
void Directory::inspect_host(WorkerContext& context) {
  std::shared_ptr<const Settings> applied_settings;
  int64_t inspection_due_ms = 0;
  int64_t listing_due_ms = 0;
  while (context.continue_running()) {
    const int64_t now_ms = get_monotonic_ms();
    std::unique_lock lock(mutex_);
    const std::shared_ptr<const Settings> settings = settings_;
    lock.unlock();
    std::optional<std::string> error_text;
    context.run_blocking([&] {
      try {
        if (settings != applied_settings || now_ms >= inspection_due_ms) {
          // A new service may have sessions already.
          if (std::exchange(applied_settings, settings) != settings) {
            listing_due_ms = now_ms;
            peer_routes_.reset();
          }
          inspection_due_ms = now_ms + kInspectionIntervalMs;
          update_attachments(*settings);
          if (!is_steering_attached_ && has_peers_) inspection_due_ms = now_ms;
        }
        if (is_steering_attached_ && (now_ms >= listing_due_ms || listing_time_ms_ <= gap_time_ms_)) {
          listing_due_ms = now_ms + take_listing(settings->services);
          error_text = "";
        }
      } catch (const std::system_error& error) {
        error_text = error.what();
      }
    });
    lock.lock();
    if (error_text) host_error_ = *error_text;
    lock.unlock();
    context.wait_for_input(std::span<const int>(), kFeedIntervalMs * kNanosecondsPerMillisecond);
  }
}

void Directory::update_attachments(const Settings& settings) {
  const std::atomic_ref is_enabled(program_->get_state().is_enabled);
  std::optional<PeerRoutes> routes;
  if (settings.config.peers.empty()) {
    is_enabled.store(0);
    is_enabled_ = is_steering_attached_ = false;
    listing_time_ms_ = 0;
    program_->detach_everywhere();
  } else if (!is_enabled_ || is_enabled.load() != 0) {  // otherwise `syntick server detach` has run
    if (!std::exchange(is_enabled_, true)) is_enabled.store(1);
    if (!peer_routes_ ||
        ++inspection_count_ % (1 + settings.config.peers.size() / kPeersPerSkippedInterval) == 0)
      peer_routes_ = find_peer_routes(settings.config.peers);
    routes = peer_routes_;
    is_steering_attached_ = program_->update_attachments(steering_programs_, routes->all_interface_indexes);
  }
  const std::scoped_lock lock(mutex_);
  routes_ = std::move(routes);
}

// Returns the time until the next one, which keeps listings at 0.5% of a core where it can.
int64_t Directory::take_listing(const ServiceSet& services) {
  malloc_trim(0);  // the last listing and any snapshots have left megabytes
  const int64_t start_ms = get_monotonic_ms();
  Listing listing{list_connections(services, listing_time_ms_ <= gap_time_ms_, start_ms), start_ms};
  listing_time_ms_ = start_ms;
  uint64_t moved_count = 0;
  const uint64_t packet_count = count_moved_packets();
  if (std::exchange(moved_packet_count_, packet_count) != packet_count || moved_session_count_ != 0) {
    const auto counts = count_moved_sessions(program_->get_buckets());
    moved_count = std::reduce(counts.begin(), counts.end(), uint64_t{0});
  }
  const std::scoped_lock lock(mutex_);
  listing_ = std::move(listing);
  moved_session_count_ = moved_count;
  return std::clamp<int64_t>(200 * (get_monotonic_ms() - start_ms), 1000, 20'000);
}

uint64_t Directory::count_moved_packets() const {
  return program_->get_packet_count(PacketEvent::kForwarded) +
         program_->get_packet_count(PacketEvent::kHandedOff) +
         program_->get_packet_count(PacketEvent::kReceived);
}

void Directory::exchange_feeds(WorkerContext& context) {
  std::optional<Exchange> exchange;
  int64_t due_ms = 0;
  bool was_woken_early = false;  // and has served no socket since
  while (context.continue_running()) {
    if (const int64_t now_ms = get_monotonic_ms(); now_ms >= due_ms) {
      was_woken_early = false;
      run_interval(exchange, now_ms);
      const int64_t phase_ms = exchange ? exchange->get_leader_time_ms().value_or(due_ms) : due_ms;
      due_ms = now_ms + kMinFeedIntervalMs;
      due_ms += ((phase_ms - due_ms) % kFeedIntervalMs + kFeedIntervalMs) % kFeedIntervalMs;
    }
    if (exchange && exchange->handle_sockets(get_monotonic_ms())) {
      was_woken_early = false;
      continue;
    }
    const int64_t now_ms = get_monotonic_ms();
    const std::optional<int64_t> relay_due_ms = exchange ? exchange->get_relay_due_ms() : std::nullopt;
    const int64_t delay_ms = std::max<int64_t>(std::min(due_ms, relay_due_ms.value_or(due_ms)) - now_ms, 0);
    // A relay reads its group's messages in one batch. A ready socket that cannot be served must not spin.
    if (!exchange || relay_due_ms || std::exchange(was_woken_early, false)) {
      context.wait_for_input(std::span<const int>(),
                             std::min(delay_ms, kPollIntervalMs) * kNanosecondsPerMillisecond);
    } else {
      context.wait_for_input(exchange->get_descriptors(), delay_ms * kNanosecondsPerMillisecond);
      was_woken_early = true;
    }
  }
}

void Directory::run_interval(std::optional<Exchange>& exchange, int64_t now_ms) {
  std::unique_lock lock(mutex_);
  const std::optional<PeerRoutes> routes = routes_;
  const std::optional<Listing> listing = std::exchange(listing_, std::nullopt);
  const int64_t owner_timeout_ms = int64_t{settings_->config.owner_timeout_s} * 1000;
  if (!routes) report_ = {};
  lock.unlock();
  if (!routes) {
    exchange.reset();
    is_complete_ = false;
    defect_ = Defect::kNone;
    return;
  }
  if (!exchange) exchange.emplace(*program_, now_ms);
  const std::vector<BaseKey> keys = watcher_.list_valid_keys();
  exchange->set_peers(*routes, owner_timeout_ms, now_ms);
  exchange->set_keys(keys, now_ms);
  if (listing) exchange->apply_listing(*listing);
  exchange->publish_changes(is_accepting_(), has_route_, now_ms);
  gap_time_ms_ = exchange->get_gap_time_ms();
  if (++interval_count_ % (1 + routes->others.size() / kPeersPerSkippedInterval) == 0)
    store_report(exchange->make_report(now_ms), owner_timeout_ms, now_ms);
  lock.lock();
  if (!keys.empty()) mss_ = keys.front().parameters.server.mss;
}

void Directory::store_report(ExchangeReport report, int64_t owner_timeout_ms, int64_t now_ms) {
  is_complete_ = report.is_complete;
  defect_ = report.defect;
  has_routed_peer_ = std::ranges::any_of(report.peers, [](const auto& entry) {
    return entry.second.state == PeerState::kCurrent && entry.second.has_route;
  });
  if ((report.is_publishing && have_all_answered(report.peers)) || now_ms - start_ms_ >= owner_timeout_ms)
    has_waited_ = true;
  const std::scoped_lock lock(mutex_);
  size_t current_count = 0;
  size_t problem_count = 0;
  for (const auto& [owner, peer] : report.peers) {
    const auto old = report_.peers.find(owner);
    if (old == report_.peers.end() || old->second.state == peer.state) continue;
    if (peer.state == PeerState::kCurrent) {
      if (++current_count <= kMaxLoggedPeerCount)
        log_info("the feed of peer {} is current", format_endpoint(peer.endpoint));
    } else if (peer.state == PeerState::kExpired ||
               (old->second.state == PeerState::kCurrent && ++problem_count <= kMaxLoggedPeerCount)) {
      log_warning("{}", *find_peer_problem(peer, routes_ ? routes_->find_interface_index(peer.endpoint) : 0));
    }
  }
  if (current_count > kMaxLoggedPeerCount)
    log_info("the feeds of {} more peers are current", current_count - kMaxLoggedPeerCount);
  if (problem_count > kMaxLoggedPeerCount)
    log_warning("the feeds of {} more peers are not current", problem_count - kMaxLoggedPeerCount);
  report_ = std::move(report);
}

std::vector<std::string> Directory::list_problems() const {
  std::vector<std::string> problems;
  for (const std::string& error : {host_error_, report_.error}) {
    if (!error.empty()) problems.push_back(error);
  }
  if (report_.defect == Defect::kWrongClock)
    problems.emplace_back(
        "this server's clock differs from most peers' by more than max_clock_skew_s; set it");
  for (const auto& [owner, peer] : report_.peers) {
    if (auto problem = find_peer_problem(peer, routes_ ? routes_->find_interface_index(peer.endpoint) : 0))
      problems.push_back(std::move(*problem));
  }
  return problems;
}

nlohmann::json Directory::describe_peers() const {
  nlohmann::json peers = nlohmann::json::array();
  const std::scoped_lock lock(mutex_);
  if (!settings_) return peers;
  for (const Endpoint& peer : settings_->config.peers) peers.push_back(format_endpoint(peer));
  return peers;
}

nlohmann::json Directory::describe_directory() const {
  // These keep a large fleet's status small.
  constexpr size_t kMaxListedPeerCount = 64;
  constexpr size_t kMaxProblemCount = 10;
  if (!has_peers_) return nullptr;
  const std::scoped_lock lock(mutex_);
  nlohmann::json peers = nlohmann::json::object();
  nlohmann::json notes = nlohmann::json::array();
  for (const auto& [owner, peer] : report_.peers) {
    if (const auto note = find_mtu_problem(peer, mss_); note && notes.empty()) notes.push_back(*note);
    if (peer.state == PeerState::kCurrent && report_.peers.size() > kMaxListedPeerCount) continue;
    peers[format_endpoint(peer.endpoint)] = {{"state", kPeerStateNames[static_cast<size_t>(peer.state)]},
                                             {"entries", report_.entry_counts.at(owner)},
                                             {"is_accepting", peer.is_accepting},
                                             {"has_route", peer.has_route},
                                             {"path_mtu", peer.path_mtu}};
  }
  std::vector<std::string> problems = list_problems();
  problems.resize(std::min(problems.size(), kMaxProblemCount));
  return {{"is_complete", report_.is_complete},
          {"endpoint", routes_ && routes_->own_endpoint ? format_endpoint(*routes_->own_endpoint) : ""},
          {"moved_sessions", moved_session_count_},
          {"subscribers", report_.subscriber_count},
          {"relayed_feeds",
           std::ranges::count_if(report_.peers, [](const auto& item) { return item.second.is_relayed; })},
          {"peers", peers},
          {"problems", problems},
          {"notes", notes}};
}

void Directory::add_metrics(MetricRegistry& metrics) const {
  const auto add_gauge = [&](const char* name, const char* help, auto read_value) {
    metrics.add_gauge(name, help, [this, read_value] {
      const std::scoped_lock lock(mutex_);
      return static_cast<double>(read_value());
    });
  };
  metrics.add_labeled_counter(
      "forwarding", "Packets that session forwarding has handled, by event.", "event", kPacketEventNames,
      [this](size_t index) { return program_->get_packet_count(static_cast<PacketEvent>(index)); });
  metrics.add_counter("directory_refused_connections",
                      "Connections to the feed that failed the TLS handshake.", [this] {
                        const std::scoped_lock lock(mutex_);
                        return report_.refusal_count;
                      });
  add_gauge("directory_problems", "Missing peers, stale feeds and other problems that /status lists.",
            [this] { return list_problems().size(); });
  add_gauge("directory_usage_ratio", "Share of the session table that is in use.", [this] {
    double count = 0;
    for (const auto& [owner, entry_count] : report_.entry_counts) count += entry_count;
    return count * sizeof(Entry) / program_->get_buckets().size_bytes();
  });
  add_gauge("moved_sessions", "Open sessions whose segments this server has forwarded or received.",
            [this] { return moved_session_count_; });
}

}  // namespace syntick::directory
