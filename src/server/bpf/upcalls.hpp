// Hands the rare cases to the process, at a bounded rate.
#pragma once

#include "server/bpf/conntrack.hpp"
#include "server/bpf/frames.hpp"

namespace syntick::server {

struct UpcallQueue {
  int (*type)[BPF_MAP_TYPE_RINGBUF];
  int (*max_entries)[kUpcallQueueSize];
};

SYNTICK_BPF_MAP UpcallQueue upcalls{};

// For each CPU. The bursts cover a server that has forgotten thousands of sessions.
inline constexpr RateLimit kFirstSampleLimit{200, 8192};
inline constexpr RateLimit kRepeatSampleLimit{4000, 8192};
inline constexpr RateLimit kCompletionLimit{20'000, 8192};

SYNTICK_INLINE bool is_process_running(const Context& context) {
  constexpr int64_t kMaxHeartbeatAgeMs = 1000;
  return context.scratch->now_ms - context.state->heartbeat_ms < kMaxHeartbeatAgeMs;
}

// Sets the retransmission record of the scratch's deferral.
SYNTICK_BPF_FUNCTION int update_retransmission_record() {
  const Context context;
  if (!context) return 0;
  Scratch& scratch = *context.scratch;
  scratch.upcall.deferral.retransmission =
      record_transmission(context.state->history, context.state->hash_key, scratch.segment, scratch.now_ms);
  return 0;
}

// A held segment has had its token.
SYNTICK_INLINE bool take_token(const Scratch& scratch, TokenBucket& bucket, RateLimit limit) {
  return scratch.stage == Stage::kResubmit || bucket.take_tokens(limit, scratch.now_ms);
}

// The caller has copied the headers, and set the other members of the scratch's deferral.
SYNTICK_INLINE bool send_upcall(__sk_buff* packet, const Context& context, Reason reason) {
  Scratch& scratch = *context.scratch;
  // Half of the queue stays free for genuine completions.
  if (reason == Reason::kUnknownSegment &&
      call_helper<BPF_FUNC_ringbuf_query>(&upcalls, uint64_t{BPF_RB_AVAIL_DATA}) > kUpcallQueueSize / 2) {
    return false;
  }
  // The process makes a new segment of it, which Linux could not tell was corrupted.
  if (!verify_checksums(packet)) {
    context.count_packet(Outcome::kBadChecksum);
    return false;
  }
  Upcall& upcall = scratch.upcall;
  upcall.time_ms = scratch.now_ms;
  upcall.deferral.segment = scratch.segment;
  upcall.deferral.reason = reason;
  if (context.configuration->link_header_size != 0) {
    call_helper<BPF_FUNC_skb_load_bytes>(packet, 0, upcall.deferral.origin.bytes, kEthernetHeaderSize);
  }
  if (call_helper<BPF_FUNC_ringbuf_output>(&upcalls, &upcall, sizeof(upcall), uint64_t{0}) != 0) return false;
  context.count_packet(Steering::kSegmentQueued);
  return true;
}

// For a segment with a valid cookie. Returns the verdict.
SYNTICK_BPF_FUNCTION int defer_segment(__sk_buff* packet, uint32_t reason) {
  const Context context;
  if (!context) return kDrop;
  if (take_token(*context.scratch, context.scratch->completion_bucket, kCompletionLimit) &&
      send_upcall(packet, context, static_cast<Reason>(reason))) {
    return kDrop;
  }
  context.count_packet(Steering::kSegmentQueueFull);
  return kDrop;
}

// For a segment with neither a socket nor a cookie, which Linux would reset. Returns the verdict.
SYNTICK_BPF_FUNCTION int sample_unknown_segment(__sk_buff* packet) {
  const Context context;
  if (!context) return kPass;
  Scratch& scratch = *context.scratch;
  update_retransmission_record();
  const RetransmissionRecord& retransmission = scratch.upcall.deferral.retransmission;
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
  if (scratch.stage != Stage::kResubmit) context.count_packet(TrafficKind::kAck);
  if (is_sampled && send_upcall(packet, context, Reason::kUnknownSegment) && is_process_running(context))
    return kDrop;
  context.count_packet(retransmission.is_stream_head ? Reason::kDeadSession : Reason::kSearchBudgetExhausted);
  return retransmission.is_stream_head ? kPass : kDrop;
}

}  // namespace syntick::server
