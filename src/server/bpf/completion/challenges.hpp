// Runs the Challenge of a completion whose tuple has an open connection (admission/challenge.hpp).
#pragma once

#include "admission/challenge.hpp"
#include "server/bpf/completion/upcalls.hpp"
#include "server/bpf/firewall/tracking.hpp"
#include "server/bpf/packet/backlog.hpp"
#include "server/bpf/packet/marked_routes.hpp"

namespace syntick::server {

// By the hash of the tuple. A lost entry starts over at the completion's next submission.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_LRU_HASH, uint64_t, Challenge, 1 << 14> challenges{};

SYNTICK_INLINE uint64_t hash_tuple(const Context& context, uint32_t salt = 0) {
  return hash_flow(context.state->hash_key, context.scratch->segment.flow, salt);
}

SYNTICK_BPF_FUNCTION uint64_t draw_secret() {
  const Context context;
  return hash_tuple(context, call_helper<BPF_FUNC_get_prandom_u32, uint32_t>() | 1);
}

// Linux may have enlarged the peer's window since it last announced one.
SYNTICK_INLINE OldConnection describe_connection(const tcp_sock* socket) {
  const uint32_t max_window = get_min(SYNTICK_READ_KERNEL(socket->max_window), 1U << 28);
  return {SYNTICK_READ_KERNEL(socket->rcv_nxt), SYNTICK_READ_KERNEL(socket->snd_una) - 1,
          SYNTICK_READ_KERNEL(socket->write_seq) + 2 * max_window};
}

// Of the last segment of `connection`, whose client has `flow`.
SYNTICK_INLINE SocketRoute get_cached_route(const tcp_sock* connection, const Flow& flow) {
  const auto* socket = reinterpret_cast<const sock*>(connection);
  const SocketRoute* marked = find_marked_route(flow);
  if (marked != nullptr && marked->mark != 0 && SYNTICK_READ_KERNEL(socket->sk_mark) == 0 &&
      SYNTICK_READ_KERNEL(socket->__sk_common.skc_bound_dev_if) == 0)
    return *marked;
  const dst_entry* route = SYNTICK_READ_KERNEL(socket->sk_dst_cache);
  const net_device* device = SYNTICK_READ_KERNEL(route->dev);  // a read through null gives 0
  return {static_cast<uint32_t>(SYNTICK_READ_KERNEL(device->ifindex)), SYNTICK_READ_KERNEL(socket->sk_mark)};
}

SYNTICK_INLINE Verdict send_challenge(__sk_buff* packet, Scratch& scratch, const Challenge& challenge,
                                      bool has_nonce) {
  challenge.make_segment(has_nonce, scratch.output);
  return send_reply(packet, serialize_output(true), challenge.get_path_index(kPathCount));
}

// True if the current packet's client waits for the tuple of the scratch's `old_connection`.
SYNTICK_BPF_FUNCTION int is_challenged() {
  const Context context;
  const Challenge* challenge = find_value(challenges, hash_tuple(context));
  return challenge != nullptr && challenge->is_for(context.scratch->segment) &&
         challenge->is_against(context.scratch->old_connection);
}

// For copied headers.
SYNTICK_BPF_FUNCTION uint32_t read_sack_start() {
  Scratch& scratch = get_singleton(scratch_map);
  const Segment& segment = scratch.segment;
  const uint32_t size = make_opaque<uint32_t>(segment.payload_offset - segment.tcp_offset - kTcpHeaderSize);
  return size <= kMaxTcpOptionsSize ? find_sack_start(get_tcp_header(scratch) + kTcpHeaderSize, size) : 0;
}

// For a segment that does not fit the scratch's `old_connection`.
SYNTICK_BPF_FUNCTION Verdict handle_challenge_answer(__sk_buff* packet) {
  const Context context;
  if (!is_first_admission(context.scratch->stage)) return kNoAnswer;
  Scratch& scratch = *context.scratch;
  Challenge* challenge = find_value(challenges, hash_tuple(context));
  if (challenge == nullptr || !challenge->is_answered_by(scratch.segment) || !update_keys(context))
    return kNoAnswer;
  context.count_packet(Reason::kProbePending);
  load_options(packet, context);
  if (!verify_checksums(packet)) return kDrop;
  const ChallengeAction action =
      challenge->handle_answer(read_sack_start(), scratch.old_connection, scratch.now_ms, draw_secret());
  if (action == ChallengeAction::kSend) return send_challenge(packet, scratch, *challenge, true);
  if (action != ChallengeAction::kReplace) return kDrop;
  scratch.output = challenge->get_completion();
  return substitute_output(packet) ? requeue_packet(packet, scratch, Stage::kWaiting) : kDrop;
}

// Starts the Challenge of the current packet, a valid completion, unless it has one. Returns whether it did.
SYNTICK_BPF_FUNCTION int start_challenge(uint64_t key) {
  Scratch& scratch = get_singleton(scratch_map);
  // The stack has no room for a new value, and start() overwrites it.
  static_assert(sizeof(Challenge) <= sizeof(scratch.output_bytes));
  __builtin_memset(scratch.output_bytes, 0, sizeof(Challenge));
  call_helper<BPF_FUNC_map_update_elem>(&challenges, &key, scratch.output_bytes, uint64_t{BPF_NOEXIST});
  Challenge* challenge = find_value(challenges, key);
  if (challenge == nullptr || challenge->is_for(scratch.segment)) return false;
  uint32_t& echo = scratch.segment.options.timestamp_echo;
  const uint32_t original_echo = echo;
  if (echo != 0) advance_ecn_echo(scratch);
  const uint32_t timestamp = echo != 0 ? echo : find_initial_timestamp();
  echo = original_echo;
  challenge->start(scratch.segment, timestamp, scratch.now_ms);
  return true;
}

// For a valid completion that does not fit the scratch's `old_connection`. Returns kMayOpen once its client
// has proved that it has the tuple, or else the verdict.
SYNTICK_BPF_FUNCTION Verdict challenge_client(__sk_buff* packet) {
  const Context context;
  if (!verify_checksums(packet)) return kDrop;
  Scratch& scratch = *context.scratch;
  const uint64_t key = hash_tuple(context);
  const bool is_new = start_challenge(key);
  Challenge* challenge = find_value(challenges, key);
  if (challenge == nullptr) return kDrop;
  if (scratch.stage == Stage::kChallenge) return send_challenge(packet, scratch, *challenge, false);
  const ChallengeAction action =
      challenge->handle_completion(is_first_admission(scratch.stage) && !is_bare_ack(scratch.segment),
                                   scratch.old_connection, scratch.now_ms, draw_secret());
  if (action == ChallengeAction::kReplace) {
    context.count_packet(Reason::kReplacedAbandoned);
    return kMayOpen;
  }
  // Also without a process: the next one finds it in the queue, and times the further rounds.
  scratch.deferral.set_challenge_count(action == ChallengeAction::kSend ? challenge->get_plain_count() : 0);
  defer_segment(packet, Reason::kTupleInUse);
  if (action == ChallengeAction::kReset) {
    context.count_packet(Reason::kRefused);
    return send_reset(packet);
  }
  ++context.cpu_counts
        ->decisions[static_cast<uint32_t>(is_new ? Reason::kProbeStarted : Reason::kProbePending)];
  return action == ChallengeAction::kSend ? send_challenge(packet, scratch, *challenge, true) : kDrop;
}

}  // namespace syntick::server
