// Hands the rare cases to the process, at a bounded rate.
#pragma once

#include "server/bpf/completion/peers.hpp"
#include "server/bpf/completion/records.hpp"
#include "server/bpf/completion/revoked_keys.hpp"
#include "server/bpf/kernel/aborts.hpp"
#include "server/bpf/kernel/conntrack.hpp"
#include "server/bpf/packet/floods.hpp"
#include "server/bpf/packet/frames.hpp"
#include "server/bpf/packet/leased_keys.hpp"
#include "server/bpf/packet/rewritten_handshakes.hpp"

namespace syntick::server {

struct UpcallQueue {
  using Value = Deferral;

  int (*type)[BPF_MAP_TYPE_RINGBUF];
  int (*max_entries)[kUpcallQueueSize];
};

SYNTICK_BPF_MAP UpcallQueue upcalls{};
SYNTICK_BPF_PERSISTENT(upcalls);

// Only the process uses it.
SYNTICK_BPF_MAP bpf::ShardedMap<HeldSegments> overflow_shards{};
SYNTICK_BPF_PERSISTENT(overflow_shards);

// For each CPU. The bursts cover a server that has forgotten thousands of sessions.
inline constexpr RateLimit kFirstSampleLimit{200, 8192};
inline constexpr RateLimit kRepeatSampleLimit{4000, 8192};
inline constexpr RateLimit kRepeatedCompletionLimit{20'000, 32'768};
inline constexpr RateLimit kSentResetLimit{10'000, 16'384};
// For all CPUs together, so that a flood's cost to the process does not grow with their number.
inline constexpr RateLimit kUnknownSegmentLimit{8000, 32'768};

// Sets the retransmission record of the scratch's deferral.
SYNTICK_BPF_FUNCTION int update_retransmission_record() {
  const Context context;
  context.scratch->deferral.retransmission = update_history(context, true);
  return 0;
}

// A held segment has had its token.
SYNTICK_INLINE bool take_token(const Scratch& scratch, TokenBucket& bucket, RateLimit limit) {
  return scratch.stage == Stage::kResubmit || bucket.take_tokens(limit, scratch.now_ms);
}

// The other half is for completions that the process does not have yet.
SYNTICK_INLINE bool is_queue_half_full() {
  return call_helper<BPF_FUNC_ringbuf_query>(&upcalls, uint64_t{BPF_RB_AVAIL_DATA}) > kUpcallQueueSize / 2;
}

// Describes the current packet, whose headers are copied, in the scratch's deferral.
SYNTICK_INLINE bool make_deferral(__sk_buff* packet, const Context& context) {
  Scratch& scratch = *context.scratch;
  // The process makes a new segment of it, which Linux could not tell was corrupted.
  if (!verify_checksums(packet)) {
    context.count_packet(Outcome::kBadChecksum);
    return false;
  }
  set_public_flow(context);
  Deferral& deferral = scratch.deferral;
  deferral.segment = scratch.segment;
  deferral.public_endpoint = {scratch.public_flow.destination, scratch.public_flow.destination_port};
  deferral.time_ms = scratch.now_ms;
  if (context.scratch->link_header_size != 0) {
    call_helper<BPF_FUNC_skb_load_bytes>(packet, 0, deferral.origin.bytes, kEthernetHeaderSize);
  }
  store_raw<uint32_t>(deferral.origin.bytes + kOriginInterfaceOffset, packet->ifindex);
  return true;
}

// The caller has copied the headers, and set the other members of the scratch's deferral.
SYNTICK_INLINE bool send_upcall(__sk_buff* packet, const Context& context, Reason reason) {
  if (context.scratch->is_self_test) return false;  // the self-test repeats itself
  if (((reason == Reason::kUnknownSegment || reason == Reason::kOutsideWindow) && is_queue_half_full()) ||
      !make_deferral(packet, context))
    return false;
  Deferral& deferral = context.scratch->deferral;
  deferral.reason = reason;
  if (call_helper<BPF_FUNC_ringbuf_output>(&upcalls, &deferral, sizeof(deferral), uint64_t{0}) != 0)
    return false;
  context.count_packet(Steering::kSegmentQueued);
  return true;
}

// For a packet that awaits peers or goes to one. A completion may be lost on that way, and a client that
// waits for a greeting never repeats it. Any other forwarded segment shows that its client needs no repeat.
SYNTICK_BPF_FUNCTION int update_repeat(__sk_buff* packet) {
  const Context context;
  Scratch& scratch = *context.scratch;
  const Segment& segment = scratch.segment;
  if (scratch.awaits_peers) {
    if (RewrittenHandshake* entry = find_rewritten_handshake(segment))
      entry->state = RewriteState::kAwaitingPeers;
    load_options(packet, context);
  } else if (directory::is_query(packet)) {
    return 0;  // it follows its completion
  } else if (!is_bare_ack(segment) || directory::is_handoff_claimed(segment) ||
             !is_completion_for_peers(packet)) {
    cancel_repeat(segment.flow);
    return 0;
  }
  const Deferral* earlier = find_value(repeats, segment.flow);
  if (earlier != nullptr && earlier->segment.acknowledgement == segment.acknowledgement) return 0;
  scratch.now_ms = read_boot_time_ms();
  scratch.deferral.retransmission.count = 0;
  if (make_deferral(packet, context))
    call_helper<BPF_FUNC_map_update_elem>(&repeats, &segment.flow, &scratch.deferral, uint64_t{BPF_ANY});
  return 0;
}

// The valid completions that were deferred. In the replay set, they would evict those of connections.
inline constexpr uint32_t kDeferralBucketCount = 4096;
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, ReplayBucket, kDeferralBucketCount> deferral_set{};
SYNTICK_BPF_PERSISTENT(deferral_set);

// Returns whether the current packet's handshake was in that set, and inserts it if `should_insert`. The
// client's later segments match too.
SYNTICK_BPF_FUNCTION int test_deferral_record(int should_insert) {
  const Context context;
  const Segment& segment = context.scratch->segment;
  const uint64_t fingerprint = hash_flow(context.state->hash_key, segment.flow, segment.acknowledgement);
  ReplayBucket* bucket = find_value(deferral_set, get_replay_bucket_index(fingerprint, kDeferralBucketCount));
  return bucket != nullptr && (should_insert ? !bucket->insert(fingerprint) : bucket->contains(fingerprint));
}

// For a segment with a valid cookie. Returns kDrop: if the queue has no room, its client may still
// retransmit.
SYNTICK_BPF_FUNCTION Verdict defer_segment(__sk_buff* packet, Reason reason) {
  const Context context;
  mark_tuple_used();  // so that the client's RST is recorded
  Scratch& scratch = *context.scratch;
  // Retransmissions must not take the room of a completion that comes only once.
  const bool is_repeat = scratch.stage != Stage::kResubmit && test_deferral_record(false);
  if ((!is_repeat ||
       (!is_queue_half_full() && take_token(scratch, scratch.completion_bucket, kRepeatedCompletionLimit))) &&
      send_upcall(packet, context, reason)) {
    test_deferral_record(true);
  } else {
    context.count_packet(Steering::kSegmentQueueFull);
  }
  return kDrop;
}

// Returns the verdict for a segment that Linux would reset. Without a limit, a flood of them would cost
// admission's work on top of Linux's.
SYNTICK_INLINE Verdict request_reset(Scratch& scratch) {
  return scratch.sent_reset_bucket.take_tokens(kSentResetLimit, scratch.now_ms) ? kPass : kDrop;
}

// For a segment without a valid cookie that does not fit its tuple's socket. It may complete a new handshake
// under a key that is about to arrive.
SYNTICK_BPF_FUNCTION int sample_outside_segment(__sk_buff* packet) {
  const Context context;
  Scratch& scratch = *context.scratch;
  if (!is_first_admission(scratch.stage) || !is_bare_ack(scratch.segment) ||
      !is_unicast_source(scratch.segment.flow.source) ||
      !scratch.first_sample_bucket.take_tokens(kFirstSampleLimit, scratch.now_ms))
    return false;
  update_retransmission_record();  // a repeated keepalive stands for a lost completion
  return send_upcall(packet, context, Reason::kOutsideWindow);
}

// For a segment with neither a socket nor a cookie, which Linux would reset.
SYNTICK_BPF_FUNCTION Verdict sample_unknown_segment(__sk_buff* packet) {
  const Context context;
  Scratch& scratch = *context.scratch;
  // A client answers an RST beyond its next sequence number with one ACK (RFC 5961), and never repeats that.
  if (follows_abort(scratch.segment)) {
    context.count_packet(TrafficKind::kAck);
    context.count_packet(Reason::kDeadSession);
    return request_reset(scratch);
  }
  update_retransmission_record();
  const RetransmissionRecord& retransmission = scratch.deferral.retransmission;
  TokenBucket& bucket = retransmission.is_repeat ? scratch.repeat_sample_bucket : scratch.first_sample_bucket;
  TokenBucket charged_bucket = bucket;
  const bool is_sampled =
      take_token(scratch, charged_bucket, retransmission.is_repeat ? kRepeatSampleLimit : kFirstSampleLimit);
  // The process's checks find a NAT rule only later, and not at all while it is down. Under an ACK flood this
  // lookup would be a tenth of the cost, so it then waits for the retransmission.
  if ((is_sampled || retransmission.is_repeat) && is_translated_flow(packet)) {
    context.count_packet(Steering::kUnprotected);
    return kPass;
  }
  bucket = charged_bucket;  // a translated flow is no flood, however busy
  if (!is_sampled) note_segment_flood();
  if (scratch.stage != Stage::kResubmit) context.count_packet(TrafficKind::kAck);
  const bool is_queued = is_sampled &&
                         take_token(scratch, context.state->unknown_segment_bucket, kUnknownSegmentLimit) &&
                         send_upcall(packet, context, Reason::kUnknownSegment);
  // After the lease, only the next process can tell a genuine cookie from a lost session.
  if (scratch.epoch.keys.count == 0) {
    context.count_packet(Reason::kNoKeyring);
    return kDrop;
  }
  if (is_queued && is_process_running(context)) return kDrop;
  // Only the process can judge a held client: this may be its keepalive, or its key may have expired.
  if (retransmission.is_stream_head && test_deferral_record(false) && !is_recorded_completion(kOpened) &&
      !is_recorded_completion(kReleased)) {
    context.count_packet(Reason::kAwaitingKey);
    return kDrop;
  }
  // A client that waits for a greeting never repeats its ACK.
  if (is_bare_ack(scratch.segment) && has_revoked_cookie(is_process_running(context)) &&
      !is_translated_flow(packet))
    return kMustRefuse;
  context.count_packet(retransmission.is_stream_head ? Reason::kDeadSession : Reason::kSearchBudgetExhausted);
  return retransmission.is_stream_head && may_reset_segment() ? request_reset(scratch) : kDrop;
}

}  // namespace syntick::server
