// Lets one CPU at a time take a flow through the stages of a completion. A veth, TAP or bond may deliver a
// client's ACK and first data to two CPUs, which would remove each other's sockets and conntrack entries.
#pragma once

#include "server/bpf/completion/records.hpp"
#include "server/bpf/packet/backlog.hpp"

namespace syntick::server {

// Direct-mapped. An entry is 0, or has 32 bits of the flow's hash, 16 of the CPU and 16 of time in ticks.
struct FlowLocks {
  uint64_t entries[1 << 14];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, FlowLocks, 1> flow_locks{};

SYNTICK_INLINE uint64_t* get_flow_lock(uint32_t flow_hash) {
  return &get_singleton(flow_locks).entries[flow_hash >> 18];
}

// This CPU's entry, without the time.
SYNTICK_INLINE uint64_t get_lock_owner(uint32_t flow_hash) {
  return uint64_t{flow_hash} << 16 | call_helper<BPF_FUNC_get_smp_processor_id, uint16_t>();
}

// For a valid completion. False if it must repeat its admission, because another CPU has or just had its
// flow.
SYNTICK_BPF_FUNCTION int try_lock_flow() {
  constexpr uint64_t kTickMs = 16;
  constexpr int16_t kTimeoutTicks = 32;  // since the owner's last stage, whose copy may be lost
  Scratch& scratch = get_singleton(scratch_map);
  if (scratch.is_self_test) return true;
  const uint32_t flow_hash = hash_client(scratch.segment.flow);
  uint64_t* lock = get_flow_lock(flow_hash);
  const uint64_t owner = get_lock_owner(flow_hash);
  const auto ticks = static_cast<uint16_t>(static_cast<uint64_t>(scratch.now_ms) / kTickMs);
  scratch.has_flow_lock = true;
  // A later stage cannot wait without losing its progress, and RFS may have moved it to this CPU.
  if (get_stage_source(scratch.stage) == StageSource::kBacklog && scratch.stage != Stage::kRequeued &&
      scratch.stage != Stage::kWaiting) {
    *lock = owner << 16 | ticks;
    return true;
  }
  const uint64_t entry = *static_cast<volatile uint64_t*>(lock);
  const auto age_ticks = static_cast<int16_t>(ticks - entry);  // the owner may have read the clock later
  if (entry >> 32 == flow_hash && entry >> 16 != owner && age_ticks > -kTimeoutTicks &&
      age_ticks < kTimeoutTicks) {
    return false;
  }
  // The last owner may have opened the connection since this packet's socket lookup.
  return __sync_bool_compare_and_swap(lock, entry, owner << 16 | ticks) && !is_recorded_completion(kOpened);
}

// After a stage. Releases this CPU's lock on the current packet's flow, unless another stage follows.
SYNTICK_BPF_FUNCTION int unlock_flow() {
  Scratch& scratch = get_singleton(scratch_map);
  scratch.has_flow_lock = false;
  const uint32_t flow_hash = hash_client(scratch.segment.flow);
  const PendingFlow& pending = get_pending_flow(scratch, flow_hash);
  uint64_t* lock = get_flow_lock(flow_hash);
  if (pending.flow_hash == flow_hash && pending.completion_count != 0) return 0;
  const uint64_t entry = *static_cast<volatile uint64_t*>(lock);
  return entry >> 16 == get_lock_owner(flow_hash) && __sync_bool_compare_and_swap(lock, entry, 0);
}

}  // namespace syntick::server
