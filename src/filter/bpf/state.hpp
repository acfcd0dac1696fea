// The maps that the XDP program shares with its process.
#pragma once

#include "bpf/helpers.hpp"
#include "filter/bpf/abi.hpp"

namespace syntick::bpf {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_XSKMAP, uint32_t, uint32_t, kMaxXdpQueues> sockets{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, XdpQueueState, kMaxXdpQueues, BPF_F_MMAPABLE> queues{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_HASH, uint32_t, XdpQueueRange, kMaxXdpQueues> members{};  // by ifindex
SYNTICK_BPF_SECTION(".rodata.settings") const volatile uint8_t kSettingsBytes[sizeof(XdpSettings)]{};
SYNTICK_BPF_SECTION(".bss") uint64_t service_words[sizeof(XdpServices) / 8]{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, FilterState, 1, BPF_F_MMAPABLE> filter_state{};

SYNTICK_INLINE const XdpSettings& get_settings() { return read_constant<XdpSettings>(kSettingsBytes); }

SYNTICK_INLINE const ServiceSet& get_services() {
  const auto& services = *reinterpret_cast<const XdpServices*>(make_opaque(service_words));
  return services.sets[services.set_index & 1];
}

SYNTICK_INLINE FilterState* find_filter_state() { return find_value(filter_state, 0U); }

SYNTICK_INLINE XdpQueueState* find_queue(const xdp_md* context) {
  uint32_t index = context->rx_queue_index;
  if (get_settings().is_aggregate) {
    const XdpQueueRange* range = find_value(members, uint32_t{context->ingress_ifindex});
    index = range != nullptr && index < range->count ? range->first_index + index : kUnassignedQueueIndex;
  }
  return find_value(queues, index % kMaxXdpQueues);
}

SYNTICK_INLINE bool is_worker_alive(const XdpQueueState& queue) {
  return queue.monotonic_ns < queue.heartbeat.deadline_ns;
}

SYNTICK_INLINE const LiveKeys& get_keys(const XdpQueueState& queue) {
  return queue.heartbeat.key_sets[queue.heartbeat.key_set_index & 1];
}

template <size_t kCount>
SYNTICK_INLINE void increment_counter(uint64_t (&counters)[kCount], auto label) {
  auto index = static_cast<uint64_t>(label);
  if (!__builtin_constant_p(index)) index = make_opaque(index);
  if (index < kCount) ++counters[index];
}

SYNTICK_INLINE xdp_action apply_outcome(XdpQueueState& queue, Outcome outcome) {
  increment_counter(queue.counters.packets, outcome);
  return get_verdict(outcome) == Verdict::kDrop ? XDP_DROP : XDP_TX;
}

}  // namespace syntick::bpf
