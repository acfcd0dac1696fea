// Removes the socket that occupies a valid completion's tuple.
#pragma once

#include "server/bpf/completion/upcalls.hpp"
#include "server/bpf/firewall/submission.hpp"
#include "server/bpf/packet/backlog.hpp"

namespace syntick::server {

struct StaleSocketQueue {
  int (*type)[BPF_MAP_TYPE_RINGBUF];
  int (*max_entries)[1 << 18];
};
SYNTICK_BPF_MAP StaleSocketQueue stale_sockets{};

// Has the process destroy the socket that discard_socket() did not remove
// (server/completion/stale_sockets.hpp).
SYNTICK_BPF_FUNCTION int report_stale_socket(__sk_buff* packet) {
  const Context context;
  if (!update_keys(context)) return 0;
  StaleSocket report{};
  report.flow = find_local_flow(packet, *context.scratch);
  report.time_ms = context.scratch->now_ms;
  return call_helper<BPF_FUNC_ringbuf_output>(&stale_sockets, &report, sizeof(report), uint64_t{0});
}

// Gets the RST for a TIME_WAIT socket that has outlived its conntrack entry past `ct state invalid drop`.
// Queues the scratch's output, that RST, behind a bare ACK. Conntrack picks the connection up from that ACK,
// and a TIME_WAIT socket ignores it.
SYNTICK_BPF_FUNCTION Verdict queue_ack_and_reset(__sk_buff* packet) {
  Scratch& scratch = get_singleton(scratch_map);
  scratch.output.flags = kAck;
  if (!substitute_output(packet)) return kDrop;
  packet->tc_index = kStageBase + static_cast<uint32_t>(Stage::kDeliver);
  call_helper<BPF_FUNC_clone_redirect>(packet, packet->ifindex, uint64_t{BPF_F_INGRESS});
  scratch.output.flags = kRst;
  return substitute_output(packet) ? redirect_to_backlog(packet, Stage::kDeliver) : kDrop;
}

// One handshake may remove one of each, in this order.
enum class OldSocket : uint32_t { kOtherHandshake, kOfOwnSyn, kOfReconstructedSyn };

// False if another packet of the current handshake has just claimed to remove `socket`. A half-open socket's
// replacement has the same sequence number, so a second CPU's RST could reset that.
SYNTICK_BPF_FUNCTION int claim_removal(OldSocket socket) {
  constexpr uint32_t kPeriodMask = 0xfff;  // of 128 ms, so that a claim lapses
  const Context context;
  const Segment& segment = context.scratch->segment;
  const uint64_t hash = hash_flow(context.state->hash_key, segment.flow,
                                  segment.acknowledgement + static_cast<uint32_t>(socket));
  const uint32_t period = static_cast<uint64_t>(context.scratch->now_ms) >> 7 & kPeriodMask;
  const uint32_t claim = (static_cast<uint32_t>(hash >> 32) & ~kPeriodMask) | period;
  const uint32_t old_claim =
      __sync_lock_test_and_set(&context.state->handshake_marks[static_cast<uint16_t>(hash)], claim);
  // The other CPU's clock may be in the next period, or in the last.
  return (old_claim ^ claim) > kPeriodMask || ((claim - old_claim + 1) & kPeriodMask) > 2;
}

// Queues the completion again, and turns the original into the RST that removes its tuple's old socket.
SYNTICK_BPF_FUNCTION Verdict discard_socket(__sk_buff* packet, uint32_t reset_sequence, bool is_time_wait) {
  Scratch& scratch = get_singleton(scratch_map);
  if (!verify_checksums(packet)) return kDrop;
  if (scratch.stage == Stage::kTupleFreed) {
    // An entry that missed the RST would take the reconstructed SYN past the rules for new connections.
    if (is_time_wait) apply_to_entry(packet, kExpireEntry);
    return defer_segment(packet, Reason::kServerFull);
  }
  if (scratch.stage == Stage::kSynSent && reset_sequence == scratch.segment.sequence)
    record_half_open_socket();
  // Behind destination NAT, the old socket may become known only after the SYN.
  if (!is_first_admission(scratch.stage) && scratch.stage != Stage::kWaiting) release_handshake();
  const bool needs_ack = is_time_wait && insert_missing_entry(packet);
  if (!requeue_copy(packet, scratch, Stage::kTupleFreed, needs_ack ? kSecondPassFlag : 0))
    return defer_segment(packet, Reason::kServerFull);
  OldSocket socket = OldSocket::kOtherHandshake;
  if (reset_sequence == scratch.segment.sequence) {
    socket = scratch.stage == Stage::kSynSent ? OldSocket::kOfReconstructedSyn : OldSocket::kOfOwnSyn;
    update_handshake_flags(kHalfOpenRemoved);
  }
  if (!claim_removal(socket)) return kDrop;
  scratch.output = {.flow = scratch.segment.flow, .sequence = reset_sequence, .flags = kRst};
  if (needs_ack) return queue_ack_and_reset(packet);
  return substitute_output(packet) ? kPass : kDrop;
}

}  // namespace syntick::server
