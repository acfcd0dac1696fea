// Consults the session directory (docs/forwarding.md) about the current packet, which fits no local
// connection. Each function is called, not inlined, because the steering program's own stack frame has no
// room.
#pragma once

#include "directory/bpf/decisions.hpp"
#include "server/bpf/completion/cookies.hpp"
#include "server/bpf/completion/records.hpp"
#include "server/bpf/kernel/bit_fields.hpp"
#include "server/bpf/kernel/hooks.hpp"
#include "server/bpf/kernel/sockets.hpp"
#include "server/bpf/packet/drain.hpp"

namespace syntick::server {

using directory::Capacity;
static_assert(kLocal == Verdict{directory::kLocal});

// The completions that have left this server or await its peers, for CompletionRepeater.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_HASH, Flow, Deferral, 16'384, BPF_F_NO_PREALLOC> repeats{};
SYNTICK_BPF_PERSISTENT(repeats);

SYNTICK_INLINE void cancel_repeat(const Flow& flow) {
  if (find_value(repeats, flow) != nullptr) call_helper<BPF_FUNC_map_delete_elem>(&repeats, &flow);
}

// Null without `peer`, and for the self-test.
SYNTICK_INLINE Scratch* find_scratch_for_peers() {
  Scratch* scratch = directory::find_enabled_state() == nullptr ? nullptr : find_value(scratch_map, 0);
  return scratch == nullptr || scratch->is_self_test ? nullptr : scratch;
}

// A held segment may have waited for its key, and so has not been claimed.
SYNTICK_INLINE bool may_forward(Stage stage) { return stage == Stage::kArrived || stage == Stage::kResubmit; }

// Always false without `peer`.
SYNTICK_BPF_FUNCTION int is_completion_for_peers(__sk_buff* packet) {
  const Context context;
  if (find_scratch_for_peers() == nullptr || !context.scratch->segment.is_completion_candidate() ||
      !update_keys(context)) {
    return false;
  }
  set_public_flow(context);
  load_options(packet, context);
  return has_valid_cookie() && !is_recorded_completion(kOpened);
}

// `is_half_open`: Linux has answered a SYN on the tuple. Returns kLocal, or the verdict for a segment of a
// peer's session.
SYNTICK_BPF_FUNCTION Verdict find_peer_session(__sk_buff* packet, int is_half_open) {
  const Scratch* scratch = find_scratch_for_peers();
  if (scratch == nullptr || !may_forward(scratch->stage) || (scratch->segment.flags & kSyn) != 0)
    return kLocal;
  // Data with a valid cookie may be the retransmission of a request that the silent server has served.
  return Verdict{
      directory::route_segment(packet, scratch->segment, is_half_open, [&]() __attribute__((always_inline)) {
        return is_bare_ack(scratch->segment) && is_completion_for_peers(packet);
      })};
}

// For a handshake that only this server can complete, because it has Linux's own sequence number.
SYNTICK_BPF_FUNCTION int claim_linux_handshake() {
  if (const Scratch* scratch = find_scratch_for_peers()) directory::claim_session(scratch->segment.flow);
  return 0;
}

// An aggregate that a peer has sent over a veth keeps its encapsulation mark. It then cannot be shortened
// into the segments that netfilter must see before an opening.
SYNTICK_BPF_FUNCTION int is_unusable_aggregate(__sk_buff* packet) {
  if (packet->gso_size == 0 || find_hooks(packet) == 0) return false;
  const auto* buffer = static_cast<const sk_buff*>(bpf_cast_to_kern_ctx(packet));
  return SYNTICK_READ_BIT_FIELD(buffer, encapsulation) != 0;
}

// For a valid completion that is no replay. Returns the verdict if it must wait or a peer takes it. Otherwise
// it claims the session, and returns kLocal.
SYNTICK_BPF_FUNCTION Verdict claim_completion(__sk_buff* packet, Capacity capacity) {
  Scratch* scratch = find_scratch_for_peers();
  if (scratch == nullptr) return kLocal;
  if (capacity == Capacity::kAvailable && is_draining()) capacity = Capacity::kLastResort;
  if (scratch->stage == Stage::kArrived ||
      (scratch->stage == Stage::kResubmit && !directory::is_own_session(scratch->segment.flow))) {
    const Verdict verdict{directory::route_completion(packet, scratch->segment, capacity)};
    scratch->awaits_peers = verdict == kDrop || directory::is_query(packet);
    if (verdict != kLocal) return verdict;
    cancel_repeat(scratch->segment.flow);
  } else if (scratch->stage == Stage::kRequeued || scratch->stage == Stage::kResubmit) {
    directory::claim_session(scratch->segment.flow);
  }
  if (!is_unusable_aggregate(packet)) return kLocal;
  scratch->awaits_peers = true;  // so the process repeats it as a bare ACK
  return kDrop;
}

// For a bare ACK that TCP_DEFER_ACCEPT ignores. It settles the handshake's server as any other does, so the
// request awaits no peer. Returns kLocal or the verdict.
SYNTICK_INLINE Verdict claim_deferred_completion(__sk_buff* packet) {
  const Verdict verdict = claim_completion(packet, Capacity::kAvailable);
  if (const Scratch* scratch = find_scratch_for_peers(); scratch != nullptr && verdict == kLocal)
    directory::allow_handoff(scratch->segment);
  return verdict;
}

// For a segment that Linux would reset. False while a peer may have its session.
SYNTICK_BPF_FUNCTION int may_reset_segment() {
  const Scratch* scratch = find_scratch_for_peers();
  return scratch == nullptr || directory::is_absence_proven(scratch->segment);
}

// True if a peer would take a completion.
SYNTICK_BPF_FUNCTION int has_handoff_peer() {
  const directory::DirectoryState* state = directory::find_enabled_state();
  return state != nullptr &&
         directory::select_handoff_peer(*state, 0, directory::get_time_ms()) != directory::kNoOwner;
}

// For a service that admits no cookie here. Returns kLocal, or the verdict if a peer takes the current
// packet.
SYNTICK_BPF_FUNCTION Verdict hand_off_completion(__sk_buff* packet) {
  if (const Verdict verdict = find_peer_session(packet, false); verdict != kLocal) return verdict;
  return is_completion_for_peers(packet) ? claim_completion(packet, Capacity::kNone) : kLocal;
}

// For a completion whose SYN-ACK came from behind this host's NAT. Returns kLocal or the verdict.
SYNTICK_BPF_FUNCTION Verdict claim_translated_handshake(__sk_buff* packet) {
  if (!is_completion_for_peers(packet)) {
    claim_linux_handshake();
    return kLocal;
  }
  if (const Verdict verdict = find_peer_session(packet, true); verdict != kLocal) return verdict;
  return claim_completion(packet, Capacity::kAvailable);
}

// The verdict for a segment that is left to a listener at which no cookie can open a connection.
SYNTICK_BPF_FUNCTION Verdict pass_to_listener(__sk_buff* packet) {
  const Context context;
  if (find_scratch_for_peers() == nullptr) return kPass;
  Scratch& scratch = *context.scratch;
  load_options(packet, context);
  bpf_sock* listener = find_socket(packet, scratch.segment.flow);
  if (listener == nullptr) return kPass;
  const bool is_completion = has_linux_cookie(scratch, listener);
  release_socket(listener);
  if (is_completion) claim_linux_handshake();
  return is_completion || may_reset_segment() ? kPass : kDrop;
}

}  // namespace syntick::server
