// Linux cannot move an attached program, or attach it twice. So while the steering program moves to the head
// of the interface's list, one relay runs it from its old position, and another from its new one.
#pragma once

#include "server/bpf/packet/context.hpp"

namespace syntick::server {

// Linux empties it when the process ends.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PROG_ARRAY, uint32_t, uint32_t, 1> relay_target{};
// Nonzero once this CPU's packets pass the head relay. No packet may be steered twice.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint64_t, 1> has_head_relay{};

SYNTICK_BPF_SECTION("tc") Verdict syntick_steer_head(__sk_buff* packet) {
  bpf::update_value(has_head_relay, 0, 1);
  call_helper<BPF_FUNC_tail_call>(packet, &relay_target, 0);
  return kPass;
}

SYNTICK_BPF_SECTION("tc") Verdict syntick_steer_2(__sk_buff* packet) {
  if (get_singleton(has_head_relay) == 0) call_helper<BPF_FUNC_tail_call>(packet, &relay_target, 0);
  return kPass;
}

}  // namespace syntick::server
