#include "server/traffic_checks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "base/services.hpp"
#include "responder/classify.hpp"
#include "server/routes.hpp"
#include "server/tcp_sockets.hpp"

namespace syntick::server {
namespace {

// With no success between them. Under a firewall that selects clients, fewer than the second may be banned
// ones.
constexpr uint64_t kMinFailureCount = 5;
constexpr uint64_t kMinFailureCountWithBans = 100;
// A service that has stopped issuing cookies learns nothing more without a filter, so it tries again. Unseen
// packets may have been those of one local container.
constexpr int64_t kFindingLifetimeMs = 30'000;
constexpr int64_t kSearchIntervalMs = 1500;
// Listing the sockets is expensive, and needless for a service that sees this many packets between searches.
constexpr uint64_t kBusyPacketCount = 1000;

}  // namespace

TrafficChecks::TrafficChecks(const Programs& programs, std::string interface_name)
    : programs_(programs), interface_name_(std::move(interface_name)) {}

void TrafficChecks::add_findings(const ServiceSet& services, bool can_see_all, HostReport& report) {
  const int64_t now_ms = get_boot_time_ms();
  reset_changed_services(services, now_ms);
  if (can_see_all) find_unseen_packets(services, now_ms);
  for (ServiceReport& service : report.services) {
    if (count_failed_opens(service.index, now_ms) >=
        (service.may_ban_clients ? kMinFailureCountWithBans : kMinFailureCount)) {
      service.add_problem(
          Policy::kAcceptOnly,
          fmt::format("valid cookies for {} open no connections; allow a new connection to begin "
                      "with an ACK in the firewall, in later tc programs and in rp_filter",
                      format_service(service.service)));
    }
    if (can_see_all && now_ms < states_[service.index].bypass_end_ms) {
      service.problems.push_back(fmt::format(
          "connections of {} get packets that do not arrive on interface {}; set --interface to the "
          "device that delivers them, such as the tunnel, VLAN or bridge",
          format_service(service.service), interface_name_));
    }
  }
}

uint64_t TrafficChecks::get_count(uint32_t service_index, uint64_t ServiceCounts::* member) const {
  return programs_.sum_counts(
      [=](CpuCounts& counts) -> auto& { return counts.services[service_index].*member; });
}

void TrafficChecks::reset_changed_services(const ServiceSet& services, int64_t now_ms) {
  for (uint32_t index = 0; index < kMaxServices; ++index) {
    ServiceState& state = states_[index];
    if (state.service == services.services[index]) continue;
    state = {.service = services.services[index], .reload_ms = last_search_ms_ ? now_ms : 0};
  }
}

uint64_t TrafficChecks::count_failed_opens(uint32_t service_index, int64_t now_ms) {
  ServiceState& state = states_[service_index];
  // Judged one call late, so that a completion that is still on its way to TCP is no failure.
  const uint64_t accepted = get_count(service_index, &ServiceCounts::accepted);
  if (std::exchange(state.counts.accepted, accepted) != accepted ||
      now_ms - state.last_failure_ms > kFindingLifetimeMs) {
    state.failure_count = 0;
    state.counts.assigned = get_count(service_index, &ServiceCounts::assigned);
    state.last_failure_ms = now_ms;
    return 0;
  }
  const uint64_t failure_count = state.failure_count;
  const uint64_t assigned = get_count(service_index, &ServiceCounts::assigned);
  if (assigned != state.counts.assigned) state.last_failure_ms = now_ms;
  state.failure_count += assigned - std::exchange(state.counts.assigned, assigned);
  return failure_count;
}

// Each active connection has had a packet, so a service cannot have more of them than the program saw
// packets.
void TrafficChecks::find_unseen_packets(const ServiceSet& services, int64_t now_ms) {
  constexpr int64_t kTimerErrorMs = 100;
  if (last_search_ms_ && now_ms - *last_search_ms_ < kSearchIntervalMs) return;
  const auto get_new_packet_count = [&](uint32_t index) {
    return get_count(index, &ServiceCounts::packets) - states_[index].counts.packets;
  };
  std::array<uint64_t, kMaxServices> start_counts{};
  bool has_quiet_service = false;
  for (uint32_t index = 0; index < kMaxServices; ++index) {
    if (services.services[index].first_port == 0) continue;
    start_counts[index] = get_count(index, &ServiceCounts::packets);
    has_quiet_service |= get_new_packet_count(index) < kBusyPacketCount;
  }

  std::array<uint64_t, kMaxServices> flow_counts{};
  if (last_search_ms_ && has_quiet_service) {
    const std::vector<Address> local_addresses = list_local_addresses();
    for (const Flow& flow : list_active_flows(now_ms - *last_search_ms_ - kTimerErrorMs)) {
      const ServiceMatch match = services.find_service(flow.destination, flow.destination_port);
      if (match.is_service && is_unicast_source(flow.source) &&
          std::ranges::count(local_addresses, flow.source) == 0) {
        ++flow_counts[match.index];
      }
    }
  }
  for (uint32_t index = 0; index < kMaxServices; ++index) {
    const uint64_t packet_count = get_new_packet_count(index);
    // The program has not counted the packets that a service's connections got before its reload.
    const bool is_counted = states_[index].reload_ms < last_search_ms_;
    if (is_counted && (packet_count != 0 || flow_counts[index] != 0))
      states_[index].bypass_end_ms = flow_counts[index] > packet_count ? now_ms + kFindingLifetimeMs : 0;
    states_[index].counts.packets = start_counts[index];
  }
  last_search_ms_ = now_ms;
}

}  // namespace syntick::server
