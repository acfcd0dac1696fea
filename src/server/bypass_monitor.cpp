#include "server/bypass_monitor.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "base/clock.hpp"
#include "base/services.hpp"
#include "server/injector.hpp"
#include "server/links.hpp"
#include "server/routes.hpp"

namespace syntick {

std::span<const uint8_t> get_bypass_bpf_object();

namespace server {
namespace {

// A handshake that passes the server's interface and then a stacked device arrives on both within this time.
constexpr int64_t kMinSilenceMs = 1500;
// The handshake may have been that of one local container.
constexpr int64_t kProblemLifetimeMs = 30'000;

}  // namespace

BypassMonitor::BypassMonitor(Interface interface)
    : interface_(std::move(interface)), object_(get_bypass_bpf_object()) {
  object_.load();
  shared_state_ = object_.map_value<BypassState>("bypass_state");
  shared_state_->interface_index = interface_.index;
  link_ = link_to_socket_lookup(object_.get_program_descriptor("syntick_arrival"));
}

void BypassMonitor::add_problems(const ServiceSet& services, HostReport& report) {
  if (!std::ranges::equal(shared_state_->services.services, services.services)) {
    shared_state_->services = services;
    std::ranges::fill(shared_state_->arrivals, Arrivals{});
  }
  const int64_t now_ms = get_boot_time_ms();
  for (ServiceReport& service : report.services) {
    ServiceState& state = states_[service.index];
    if (state.service != service.service) state = {.service = service.service};
    read_arrivals(service.index, now_ms);
    char name[IF_NAMESIZE];
    if (state.other_arrival_ms - state.own_arrival_ms > kMinSilenceMs &&
        now_ms - state.other_arrival_ms < kProblemLifetimeMs &&
        !has_server_process(state.other_interface_index) &&
        if_indextoname(state.other_interface_index, name) != nullptr) {
      service.problems.push_back(
          fmt::format("the connections of {0} arrive on interface {1} instead of {2}; set --interface to {1}",
                      format_service(service.service), name, interface_.name));
    }
  }
}

void BypassMonitor::read_arrivals(uint32_t service_index, int64_t now_ms) {
  ServiceState& state = states_[service_index];
  Arrivals& arrivals = shared_state_->arrivals[service_index];
  if (const uint32_t index = std::atomic_ref(arrivals.other_interface_index).load(); index != 0) {
    if (!has_server_process(index) && !is_local_address(arrivals.other_source)) {
      state.other_arrival_ms = now_ms;
      state.other_interface_index = index;
    }
    std::atomic_ref(arrivals.other_interface_index).store(0);
  }
  if (std::atomic_ref(arrivals.has_own_arrival).exchange(0) != 0) state.own_arrival_ms = now_ms;
}

}  // namespace server
}  // namespace syntick
