// Keeps two packets from using one CPU's scratch at once. PREEMPT_RT may preempt a tc program with another.
#pragma once

#include <linux/if_packet.h>

#include "server/bpf/backlog.hpp"

struct task_struct {
  int softirq_disable_cnt;  // only with PREEMPT_RT
};

namespace syntick::server {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint32_t, 1> scratch_lock{};

SYNTICK_INLINE bool has_stage(const __sk_buff* packet) {
  return packet->tc_index - kStageBase < kMaxStageCount;
}

// Returns the verdict of `handle_packet()`. While the scratch is in use, the packet waits in the backlog,
// whose thread has no real-time priority, so that the preempted program can finish.
SYNTICK_INLINE int with_scratch_lock(__sk_buff* packet, auto handle_packet) {
  uint32_t* lock = find_value(scratch_lock, 0);
  if (lock == nullptr) return kPass;
  const bool is_preemptible = __builtin_preserve_field_info(
      static_cast<task_struct*>(nullptr)->softirq_disable_cnt, /* BPF_CORE_FIELD_EXISTS */ 2);
  if ((is_preemptible ? __sync_lock_test_and_set(lock, 1) : *lock) != 0) [[unlikely]] {
    if (!has_stage(packet) && packet->pkt_type == PACKET_HOST)
      return redirect_to_backlog(packet, Stage::kArrived);
    return call_helper<BPF_FUNC_redirect, int>(packet->ifindex, uint64_t{BPF_F_INGRESS});
  }
  const int verdict = handle_packet();
  bpf::discard_loaded_values();
  if (is_preemptible) *lock = 0;
  return verdict;
}

}  // namespace syntick::server
