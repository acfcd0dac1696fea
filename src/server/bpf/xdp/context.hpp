// What the parts of the server's XDP program share.
#pragma once

#include "server/bpf/packet/floods.hpp"
#include "server/bpf/packet/leased_keys.hpp"
#include "server/bpf/syn/probes.hpp"
#include "xdp/bpf/frame.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint64_t, kXdpResultCount> xdp_counts{};

SYNTICK_BPF_SECTION(SYNTICK_XDP_POSITION_SECTION) const volatile uint32_t kInterfacePosition = 0;

SYNTICK_INLINE uint32_t get_interface_position() { return kInterfacePosition % kMaxInterfaceCount; }

struct XdpContext : Context {
  FloodState* floods = &get_singleton(flood_state);
  CpuSynState* cpu_state = &get_singleton(cpu_syn_state);

  SYNTICK_INLINE XdpContext() = default;
};

SYNTICK_INLINE void count_frame(XdpResult result) {
  if (uint64_t* count = find_value(xdp_counts, static_cast<uint32_t>(result))) ++*count;
}

// For a frame that the tc program will not see.
SYNTICK_INLINE void record_if_probe(xdp_md* frame, const Scratch& scratch) {
  if (has_probe_window(scratch.segment.window)) [[unlikely]]
    record_server_probe(frame, scratch, kEthernetHeaderSize);
}

}  // namespace syntick::server
