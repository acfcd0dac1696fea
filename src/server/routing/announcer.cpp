#include "server/routing/announcer.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "base/services.hpp"
#include "directory/connections.hpp"
#include "keyring/watcher.hpp"
#include "server/host/addresses.hpp"
#include "server/host/listeners.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kDrainPollIntervalMs = 20;
constexpr int64_t kRouteUpdateIntervalMs = 500;
constexpr int64_t kMaxRouteUpdateIntervalMs = 10'000;
// Bounded, so that a dead key source cannot keep a fleet out of the path.
constexpr int64_t kKeyringTimeoutMs = 30'000;
// `syntick watch` replaces an outdated keyring within this time, even if its first attempt fails.
constexpr int64_t kKeyringCatchUpTimeMs = 6000;

}  // namespace

Announcer::Announcer(Node& node, DrainState& drain, directory::Directory& directory,
                     ServiceSource list_tested_services)
    : watcher_(node.get_keyring_watcher()),
      drain_(drain),
      directory_(directory),
      list_tested_services_(std::move(list_tested_services)) {
  node.add_worker("announcer", [this](WorkerContext& context) { run(context); });
  node.add_status_section("draining", [this] { return is_draining(); });
  node.get_metrics().add_gauge("draining", "1 while the server takes no new connection, for a drain.",
                               [this] { return is_draining() ? 1 : 0; });
  node.add_status_section("announcement", [this] {
    const std::scoped_lock lock(mutex_);
    return nlohmann::json{
        {"table", config_.table_id}, {"address_count", announced_address_count_.load()}, {"error", error_}};
  });
}

void Announcer::set_config(uint32_t table_id, const ServiceSet& services) {
  const std::scoped_lock lock(mutex_);
  config_ = {table_id, list_services(services)};
}

void Announcer::run(WorkerContext& context) {
  bool was_draining = false;
  for (int64_t next_update_ms = 0; context.continue_running();) {
    const int64_t now_ms = get_boot_time_ms();
    if (is_draining() != was_draining) {
      was_draining = !was_draining;
      log_info("{}", was_draining ? "draining" : "resumed");
      next_update_ms = now_ms;
    }
    if (first_listener_time_ms_ && !is_prepared_) {
      update_preparation(now_ms);
      if (is_prepared_) next_update_ms = now_ms;
    }
    if (now_ms >= next_update_ms) {
      context.run_blocking([&] { update_host(was_draining, now_ms); });
      // Linux lists a large conntrack table slowly, and stalls a CPU's packets meanwhile.
      next_update_ms =
          now_ms + std::clamp(20 * session_count_time_ms_, kRouteUpdateIntervalMs, kMaxRouteUpdateIntervalMs);
    }
    context.wait_for_timeout(kDrainPollIntervalMs * kNanosecondsPerMillisecond);
  }
}

void Announcer::update_host(bool is_draining, int64_t now_ms) try {
  std::unique_lock lock(mutex_);
  const Config config = config_;
  lock.unlock();
  session_count_time_ms_ = 0;
  update_addresses(config, now_ms);
  if (config.table_id == 0) directory_.set_has_route(!is_draining);
  announced_address_count_ = config.table_id == 0 ? 0 : update_routes(config, is_draining, now_ms);
  if (is_draining) report_drain(config, now_ms);
  store_error("");
} catch (const std::system_error& error) {
  store_error(error.what());
}

// An address that is no longer a service's keeps its route, because it may have sessions.
void Announcer::update_addresses(const Config& config, int64_t now_ms) {
  const std::vector<AddressState> old_states = std::exchange(addresses_, {});
  for (const Service& service : config.services) {
    if (std::ranges::count(addresses_, service.address, &AddressState::address) != 0) continue;
    const auto old_state = std::ranges::find(old_states, service.address, &AddressState::address);
    addresses_.push_back(old_state != old_states.end() ? *old_state : AddressState{service.address, now_ms});
  }
}

uint32_t Announcer::update_routes(const Config& config, bool is_draining, int64_t now_ms) {
  const AnnouncementTable table(config.table_id);
  const std::vector<Address> routed_addresses = table.list_addresses();
  const std::vector<Address> listening_addresses = list_listening_addresses(config);
  if (!listening_addresses.empty()) update_preparation(now_ms);
  bool is_staying = !is_draining;
  for (AddressState& state : addresses_) {
    const bool is_routed = std::ranges::count(routed_addresses, state.address) != 0;
    if (state.is_announced && !is_routed)
      table.announce_address(state.address, "the table had lost its route");
    state.is_announced |= is_routed;
    const bool has_listener = std::ranges::count(listening_addresses, state.address) != 0;
    if (has_listener) state.listener_time_ms = now_ms;
    apply_decision(
        decide_route({.is_announced = state.is_announced,
                      .is_draining = is_draining,
                      .has_peers = directory_.has_peers(),
                      .has_routed_peer = directory_.has_routed_peer(),
                      .has_listener = has_listener,
                      .listener_absence_ms = now_ms - state.listener_time_ms,
                      .is_prepared = is_prepared_,
                      .lacks_keyring = directory_.get_defect() == directory::Defect::kNoKeyring,
                      .has_wrong_clock = directory_.get_defect() == directory::Defect::kWrongClock}),
        table, state);
    is_staying &= state.is_announced && has_listener;
  }
  directory_.set_has_route(is_staying);
  return std::ranges::count(addresses_, true, &AddressState::is_announced);
}

std::vector<Address> Announcer::list_listening_addresses(const Config& config) const {
  std::vector<Address> addresses;
  for (const Service& service : list_tested_services_()) addresses.push_back(service.address);
  const std::vector<Listener> listeners = list_listeners();
  for (const Service& service : config.services) {
    if (std::ranges::any_of(listeners, [&](const Listener& entry) { return entry.can_accept(service); }) &&
        is_local_address(service.address)) {
      addresses.push_back(service.address);
    }
  }
  return addresses;
}

// Without the keyring, a server resets the clients whose SYNs a filter answers. The directory bounds its own
// wait. Both matter only before the first announcement.
void Announcer::update_preparation(int64_t now_ms) {
  if (!first_listener_time_ms_) first_listener_time_ms_ = now_ms;
  if (is_prepared_) return;
  const KeyringReport keyring = watcher_.get_snapshot().report;
  // A keyring that was there at the start may be from before a reboot.
  const bool is_current = keyring.is_loaded() && (keyring.read_error_count > 0 ||
                                                  std::min(keyring.activation_age_ms,
                                                           now_ms - start_time_ms_) >= kKeyringCatchUpTimeMs);
  const bool is_late = now_ms - *first_listener_time_ms_ >= kKeyringTimeoutMs;
  is_prepared_ = (is_current || is_late) && !(keyring.is_loaded() && directory_.awaits_first_feeds());
}

void Announcer::apply_decision(const RouteDecision& decision, const AnnouncementTable& table,
                               AddressState& state) {
  switch (decision.action) {
    case RouteAction::kKeep:
      return;
    case RouteAction::kAnnounceWithSessions:
      if (count_sessions({&state.address, 1}) == 0) return;
      [[fallthrough]];
    case RouteAction::kAnnounce:
      table.announce_address(state.address, decision.reason);
      state.is_announced = true;
      return;
    case RouteAction::kWithdrawWithoutSessions:
      if (count_sessions({&state.address, 1}) != 0) return;
      [[fallthrough]];
    case RouteAction::kWithdraw:
      table.withdraw_address(state.address, decision.reason);
      state.is_announced = false;
      return;
  }
}

// On every port, because a withdrawal moves them all.
uint64_t Announcer::count_sessions(std::span<const Address> addresses) {
  std::vector<Service> all_ports;
  for (const Address& address : addresses) all_ports.push_back({address, 1, UINT16_MAX});
  // CPU time, so that a pause of this process does not delay the next update.
  const int64_t start_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  const size_t count =
      directory::list_connections(make_service_set(all_ports), false, get_boot_time_ms()).size();
  session_count_time_ms_ += (read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_ns) / kNanosecondsPerMillisecond;
  return count;
}

void Announcer::report_drain(const Config& config, int64_t now_ms) {
  std::vector<Address> addresses;
  std::ranges::transform(addresses_, std::back_inserter(addresses), &AddressState::address);
  std::atomic_ref(drain_.has_peers) = directory_.has_peers();
  std::atomic_ref(drain_.controls_route) = config.table_id != 0;
  std::atomic_ref(drain_.announced_address_count) = announced_address_count_;
  std::atomic_ref(drain_.session_count) = count_sessions(addresses);
  std::atomic_ref(drain_.report_time_ms) = now_ms;
}

void Announcer::store_error(const std::string& error) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(error_, error) != error && !error.empty()) log_warning("{}", error);
}

}  // namespace syntick::server
