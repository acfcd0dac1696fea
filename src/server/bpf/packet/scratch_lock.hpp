// Keeps two packets from using one CPU's scratch at once. PREEMPT_RT may preempt one program with another.
#pragma once

#include <linux/if_packet.h>

#include "bpf/kernel_types.hpp"
#include "server/bpf/packet/backlog.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint32_t, 1> scratch_lock{};

SYNTICK_INLINE bool has_stage(const __sk_buff* packet) {
  return packet->tc_index - kStageBase < kMaxStageCount;
}

// For a packet that finds the scratch in use. The backlog's thread has no real-time priority, so the
// preempted program can finish.
SYNTICK_INLINE Verdict wait_for_scratch(__sk_buff* packet) {
  if (!has_stage(packet) && packet->pkt_type == PACKET_HOST)
    return redirect_to_backlog(packet, Stage::kArrived);
  return call_helper<BPF_FUNC_redirect, Verdict>(packet->ifindex, uint64_t{BPF_F_INGRESS});
}

// Returns the verdict of `handle_packet()`, or of `handle_contention()` while the scratch is in use.
SYNTICK_INLINE int with_scratch_lock(auto handle_packet, auto handle_contention) {
  uint32_t* lock = find_value(scratch_lock, 0);
  const bool is_preemptible = __builtin_preserve_field_info(
      static_cast<task_struct*>(nullptr)->softirq_disable_cnt, /* BPF_CORE_FIELD_EXISTS */ 2);
  if (lock == nullptr || (is_preemptible ? __sync_lock_test_and_set(lock, 1) : *lock) != 0) [[unlikely]]
    return static_cast<int>(handle_contention());
  const int verdict = static_cast<int>(handle_packet());
  bpf::discard_loaded_values();
  if (is_preemptible) *lock = 0;
  return verdict;
}

}  // namespace syntick::server
