// Passes packets through the CPU's backlog, so that the steering program sees them again after TCP has
// handled the completion before them. With GRO, the program sees a whole batch before TCP sees any of it.
#pragma once

#include "server/bpf/packet/client_hash.hpp"
#include "server/bpf/packet/context.hpp"

namespace syntick::server {

SYNTICK_INLINE PendingFlow& get_pending_flow(Scratch& scratch, uint32_t flow_hash) {
  return scratch.pending_flows[flow_hash >> 22];
}

// True while earlier packets of `flow` are in the backlog. A full backlog loses packets, so this also
// expires.
SYNTICK_INLINE bool is_flow_pending(Scratch& scratch, const Flow& flow) {
  constexpr uint16_t kMaxAgeJiffies = 4;
  if (scratch.pending_flow_count == 0) return false;  // saves a cache miss
  const uint32_t flow_hash = hash_client(flow);
  PendingFlow& pending = get_pending_flow(scratch, flow_hash);
  if (pending.flow_hash != flow_hash || pending.packet_count == 0) [[likely]]
    return false;
  if (pending.completion_count != 0 ||
      static_cast<uint16_t>(call_helper<BPF_FUNC_jiffies64>() - pending.jiffies) <= kMaxAgeJiffies)
    return true;
  pending.packet_count = 0;
  --scratch.pending_flow_count;
  return false;
}

SYNTICK_INLINE void add_pending_packet(Scratch& scratch, Stage stage) {
  const uint32_t flow_hash = hash_client(scratch.segment.flow);
  PendingFlow& pending = get_pending_flow(scratch, flow_hash);
  if (!is_flow_pending(scratch, scratch.segment.flow)) {
    if (pending.packet_count == 0) ++scratch.pending_flow_count;
    pending = {flow_hash, 0, 0, 0, 0};
  }
  ++pending.packet_count;
  pending.jiffies = call_helper<BPF_FUNC_jiffies64, uint16_t>();
  if (stage == Stage::kRequeued) return;
  ++pending.completion_count;
  pending.wait_count = 0;
}

// For a packet that comes back from the backlog. False if it must stay there, behind a completion.
SYNTICK_INLINE bool remove_pending_packet(Scratch& scratch) {
  if (!is_flow_pending(scratch, scratch.segment.flow)) return true;
  PendingFlow& pending = get_pending_flow(scratch, hash_client(scratch.segment.flow));
  if (pending.completion_count != 0 && scratch.stage == Stage::kRequeued) {
    // A completion comes back within two passes, unless it was lost. A timeout would misjudge a busy CPU.
    constexpr uint32_t kMaxPassCount = 3;
    if (++pending.wait_count <= kMaxPassCount * pending.packet_count && pending.wait_count != 0) return false;
    pending.completion_count = 0;
  } else if (pending.completion_count != 0) {
    --pending.completion_count;
    pending.jiffies = call_helper<BPF_FUNC_jiffies64, uint16_t>();
  }
  if (--pending.packet_count == 0) --scratch.pending_flow_count;
  return true;
}

SYNTICK_INLINE Verdict redirect_to_backlog(__sk_buff* packet, Stage stage) {
  packet->tc_index = kStageBase + static_cast<uint32_t>(stage);
  return call_helper<BPF_FUNC_redirect, Verdict>(packet->ifindex, uint64_t{BPF_F_INGRESS});
}

SYNTICK_INLINE Verdict requeue_packet(__sk_buff* packet, Scratch& scratch, Stage stage) {
  add_pending_packet(scratch, stage);
  return redirect_to_backlog(packet, stage);
}

// Unlike a redirect, this returns false if the backlog is full. `stage` may include kSecondPassFlag.
SYNTICK_INLINE bool clone_to_backlog(__sk_buff* packet, uint32_t stage) {
  const uint32_t tc_index = packet->tc_index;
  packet->tc_index = kStageBase + stage;
  const long error = call_helper<BPF_FUNC_clone_redirect>(packet, packet->ifindex, uint64_t{BPF_F_INGRESS});
  packet->tc_index = tc_index;
  return error == 0;
}

// Queues one copy of the current packet. `flags` is 0 or kSecondPassFlag. False if the backlog is full.
SYNTICK_INLINE bool requeue_copy(__sk_buff* packet, Scratch& scratch, Stage stage, uint32_t flags = 0) {
  if (!clone_to_backlog(packet, static_cast<uint32_t>(stage) + flags)) return false;
  add_pending_packet(scratch, stage);
  return true;
}

}  // namespace syntick::server
