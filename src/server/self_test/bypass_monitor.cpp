#include "server/self_test/bypass_monitor.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "base/clock.hpp"
#include "base/services.hpp"
#include "bpf/links.hpp"
#include "server/host/addresses.hpp"
#include "server/loader/attachment.hpp"

namespace syntick {

std::span<const uint8_t> get_bypass_bpf_object();

namespace server {
namespace {

// A handshake that passes the server's interface and then a stacked device arrives on both within this time.
constexpr int64_t kMinSilenceMs = 1500;
// The handshake may have been that of one local container.
constexpr int64_t kProblemLifetimeMs = 30'000;
constexpr size_t kMaxSampledInterfaceCount = 64;

}  // namespace

BypassMonitor::BypassMonitor(Interface first_interface, const InterfaceTable& interfaces)
    : interface_(std::move(first_interface)), object_(get_bypass_bpf_object()) {
  object_.load();
  shared_state_ = object_.map_value<BypassState>("bypass_state");
  shared_state_->interfaces = interfaces;
  link_ = link_to_socket_lookup(object_.get_program_descriptor("syntick_arrival"));
}

void BypassMonitor::add_problems(const ServiceSet& services, const LiveKeys& keys, HostReport& report) {
  if (!std::ranges::equal(shared_state_->services.services, services.services)) {
    shared_state_->services = services;
    std::ranges::fill(shared_state_->arrivals, Arrivals{});
  }
  const int64_t now_ms = get_boot_time_ms();
  char name[IF_NAMESIZE];
  const auto read_name = [&](uint32_t index) {  // sets `name`
    return if_indextoname(index, name) != nullptr;
  };
  std::erase_if(sampler_links_, [&](const auto& entry) { return !read_name(entry.first); });
  for (ServiceReport& service : report.services) {
    ServiceState& state = states_[service.index];
    if (state.service != service.service) state = {.service = service.service};
    read_arrivals(service.index, now_ms);
    read_ack(service, keys, now_ms);
    if (state.other_arrival_ms - state.own_arrival_ms > kMinSilenceMs &&
        now_ms - state.other_arrival_ms < kProblemLifetimeMs && read_name(state.other_interface_index)) {
      service.problems.push_back(
          fmt::format("the connections of {0} arrive on interface {1} instead of {2}; set --interface to {1}",
                      format_service(service.service), name, interface_.name));
    } else if (now_ms - state.completion_ms < kProblemLifetimeMs &&
               read_name(state.completion_interface_index)) {
      service.problems.push_back(
          fmt::format("some cookies of {0} arrive on interface {1}, where Linux resets them; add "
                      "--interface {1}",
                      format_service(service.service), name));
    }
  }
}

void BypassMonitor::read_ack(const ServiceReport& service, const LiveKeys& keys, int64_t now_ms) {
  Arrivals& arrivals = shared_state_->arrivals[service.index];
  const uint32_t index = std::atomic_ref(arrivals.ack_interface_index).load();
  if (index == 0) return;
  Segment segment{arrivals.ack.flow, arrivals.ack.sequence, arrivals.ack.acknowledgement};
  std::atomic_ref(arrivals.ack_interface_index).store(0);
  segment.flow.destination = service.public_endpoint.address;
  segment.flow.destination_port += service.public_endpoint.port - service.service.first_port;
  if (Handshake handshake; validate_completion(keys, segment, handshake)) {
    states_[service.index].completion_ms = now_ms;
    states_[service.index].completion_interface_index = index;
  }
}

void BypassMonitor::sample_acks(uint32_t interface_index) {
  if (sampler_links_.contains(interface_index) || sampler_links_.size() == kMaxSampledInterfaceCount) return;
  // The lookups of a stopped process's steering program must precede the sample, because they are no bypass.
  sampler_links_[interface_index] =
      std::async(std::launch::async, link_last_to_ingress, object_.get_program_descriptor("syntick_ack"),
                 interface_index);
}

void BypassMonitor::read_arrivals(uint32_t service_index, int64_t now_ms) {
  ServiceState& state = states_[service_index];
  Arrivals& arrivals = shared_state_->arrivals[service_index];
  if (const uint32_t index = std::atomic_ref(arrivals.other_interface_index).load(); index != 0) {
    if (!is_local_address(arrivals.other_source)) {
      state.other_arrival_ms = now_ms;
      state.other_interface_index = index;
      sample_acks(index);
    }
    std::atomic_ref(arrivals.other_interface_index).store(0);
  }
  if (std::atomic_ref(arrivals.has_own_arrival).exchange(0) != 0) state.own_arrival_ms = now_ms;
}

}  // namespace server
}  // namespace syntick
