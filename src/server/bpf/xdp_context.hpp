// What the parts of the server's XDP program share.
#pragma once

#include "probe/bpf.hpp"
#include "server/bpf/floods.hpp"
#include "server/bpf/leased_keys.hpp"
#include "xdp/bpf/frame.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint64_t, kXdpResultCount> xdp_counts{};

struct XdpContext : Context {
  FloodState* floods = find_value(flood_state, 0);
  CpuSynState* cpu_state = find_value(cpu_syn_state, 0);

  SYNTICK_INLINE XdpContext() = default;
  SYNTICK_INLINE explicit operator bool() const { return Context::operator bool() && floods && cpu_state; }

  // As update_keys(), but reads the clock only once per tick.
  SYNTICK_INLINE bool update_keys_per_tick() const {
    const uint64_t jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>();
    if (jiffies == cpu_state->clock_jiffies) [[likely]]
      return scratch->epoch.keys.count != 0;
    cpu_state->clock_jiffies = jiffies;
    return update_keys(*this);
  }

  SYNTICK_INLINE bool may_have_socket(uint32_t last_address_word, uint16_t port) const {
    const uint32_t index = TupleBitmap::get_index(last_address_word, port);
    return (floods->used_tuples[floods->tuple_version & 1].words[index / 64] >> index % 64 & 1) != 0;
  }
};

SYNTICK_INLINE void count_frame(XdpResult result) {
  if (uint64_t* count = find_value(xdp_counts, static_cast<uint32_t>(result))) ++*count;
}

// For a frame that the tc program will not see.
SYNTICK_INLINE void record_if_probe(xdp_md* frame, uint16_t window) {
  if (has_probe_window(window)) [[unlikely]]
    bpf::record_probe(ProbeRole::kServer, frame, kEthernetHeaderSize);
}

}  // namespace syntick::server
