// Tells whether `syntick server drain` is in effect. The tc and the XDP program share it.
#pragma once

#include "directory/bpf/maps.hpp"
#include "server/abi/drain.hpp"
#include "server/bpf/packet/context.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, DrainState, 1, BPF_F_MMAPABLE> drain_state{};
SYNTICK_BPF_PERSISTENT(drain_state);

SYNTICK_INLINE bool is_draining() {
  const DrainState* state = find_value(drain_state, 0);
  return state != nullptr && state->is_draining != 0;
}

// With peers, a draining server hands its new clients to them instead.
SYNTICK_INLINE bool refuses_new_clients() {
  return is_draining() && directory::find_enabled_state() == nullptr;
}

}  // namespace syntick::server
