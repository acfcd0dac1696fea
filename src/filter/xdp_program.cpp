#include "filter/xdp_program.hpp"

#include <bpf/bpf.h>

#include <atomic>
#include <bit>

#include <fmt/core.h>

#include "base/services.hpp"
#include "bpf/inspection.hpp"

namespace syntick {

std::span<const uint8_t> get_filter_bpf_object();

namespace {

uint64_t read_counter(uint64_t& counter) { return std::atomic_ref(counter).load(std::memory_order_relaxed); }

}  // namespace

FilterProgram::FilterProgram(const XdpSettings& settings) : object_(get_filter_bpf_object()) {
  object_.set_constant(".rodata.settings", settings);
  object_.load();
  queues_ = object_.map_value<decltype(queues_)::element_type>("queues");
  services_ = object_.map_value<XdpServices>(".bss");
  for (uint32_t index = 0; index < kMaxXdpQueues; ++index) get_queue_state(index).index = index;
}

int FilterProgram::get_descriptor() const { return object_.get_program_descriptor(kFilterProgramName); }

uint32_t FilterProgram::get_id() const { return get_object_info<bpf_prog_info>(get_descriptor()).id; }

void FilterProgram::set_services(const ServiceSet& services) {
  const uint32_t next_index = services_->set_index ^ 1;
  // The router may still send the sessions of a removed address here, and the host would drop them.
  services_->sets[next_index] = retain_addresses(services, services_->sets[next_index ^ 1]);
  std::atomic_ref(services_->set_index).store(next_index, std::memory_order_release);
}

void FilterProgram::set_mac_address(MacAddress address) {
  for (XdpQueueState& queue : *queues_)
    std::atomic_ref(queue.mac_address).store(address, std::memory_order_relaxed);
}

void FilterProgram::set_member_range(uint32_t interface_index, XdpQueueRange range) {
  const int members = object_.get_map_descriptor("members");
  check_bpf_result(range.count == 0 ? bpf_map_delete_elem(members, &interface_index)
                                    : bpf_map_update_elem(members, &interface_index, &range, BPF_ANY),
                   fmt::format("set the queue range of interface {}", interface_index));
}

void FilterProgram::register_socket(uint32_t state_index, int socket) {
  check_bpf_result(bpf_map_update_elem(object_.get_map_descriptor("sockets"), &state_index, &socket, BPF_ANY),
                   fmt::format("register AF_XDP socket {}", state_index));
}

XdpCounters FilterProgram::read_counters() const {
  std::array<uint64_t, sizeof(XdpCounters) / sizeof(uint64_t)> sums{};
  for (XdpQueueState& queue : *queues_) {
    auto* counters = reinterpret_cast<uint64_t*>(&queue.counters);
    for (size_t index = 0; index < sums.size(); ++index) sums[index] += read_counter(counters[index]);
  }
  return std::bit_cast<XdpCounters>(sums);
}

void FilterProgram::add_traffic_counts(TrafficCounts& totals) const {
  for (XdpQueueState& queue : *queues_) {
    if (read_counter(queue.monotonic_ns) == 0) continue;  // the queue has received no frame
    for (uint32_t index = 0; index < kMaxServices; ++index) {
      for (uint32_t kind = 0; kind < kTrafficKindCount; ++kind)
        totals.counts[index][kind] += read_counter(queue.traffic.counts[index][kind]);
    }
  }
}

}  // namespace syntick
