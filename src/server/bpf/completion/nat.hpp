// Steers the packets that need more than a socket lookup on a host with NAT.
#pragma once

#include "server/bpf/completion/admission.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_HASH, uint32_t, Endpoint, 4096> redirects{};

SYNTICK_INLINE const Endpoint* find_redirect(const Scratch& scratch) {
  return find_value(redirects,
                    make_redirect_key(scratch.service_index, scratch.segment.flow.destination_port));
}

// As find_local_flow(), but also for a SYN, which has no conntrack entry yet.
SYNTICK_INLINE const Flow& predict_local_flow(__sk_buff* packet, Scratch& scratch) {
  const Flow& flow = find_local_flow(packet, scratch);
  if (!scratch.segment.is_syn() || &flow != &scratch.segment.flow) return flow;
  const Endpoint* listener = find_redirect(scratch);
  if (listener == nullptr) [[likely]]
    return flow;
  return scratch.tracked.local_flow = {flow.source, listener->address, flow.source_port, listener->port};
}

// For a segment that does not fit the connection on its tuple. True if NAT has redirected another flow to
// that connection, and so gives this one another source port.
SYNTICK_BPF_FUNCTION int has_found_redirected_socket(__sk_buff* packet) {
  Scratch& scratch = get_singleton(scratch_map);
  ConntrackState& state = get_singleton(conntrack_state);
  if ((find_hooks(packet) & kNatHook) == 0 ||
      (state.has_translated_flows && apply_to_entry(packet, kReadEntry))) {
    return false;
  }
  Flow& flow = scratch.segment.flow;
  flow = flow.get_reverse();
  const Flow& replies = scratch.tracked.local_flow;
  const bool is_redirected = apply_to_entry(packet, kReadEntry) &&
                             (replies.source_port != flow.source_port || replies.source != flow.source);
  flow = flow.get_reverse();
  if (is_redirected && !state.has_translated_flows) state.has_translated_flows = true;
  return is_redirected;
}

// Nonzero after an upgrade from a 0.3.0 that has reversed the entry of a connection whose source port NAT
// changed.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint32_t, 1> has_port_clash{};
SYNTICK_BPF_PERSISTENT(has_port_clash);

// For a packet that goes to Linux. Early demultiplexing would find the connection with which its port
// clashed, and NAT corrects that only in an entry's original direction.
SYNTICK_BPF_FUNCTION int assign_translated_socket(__sk_buff* packet) {
  const Scratch& scratch = get_singleton(scratch_map);
  if (packet->sk != nullptr || !apply_to_entry(packet, kReadEntry)) return false;
  const TrackedFlow& tracked = scratch.tracked;
  if (!tracked.is_reply || (tracked.status & IPS_HELPER) == 0)
    return false;  // 0.3.0's mark for such an entry
  bpf_sock* socket = find_socket(packet, tracked.local_flow);
  if (socket == nullptr) return false;
  const long error = call_helper<BPF_FUNC_sk_assign>(packet, socket, uint64_t{0});
  release_socket(socket);
  return error == 0;
}

// For a segment whose port has no listener. Destination NAT may lead to one, which only a SYN can reveal.
// Otherwise Linux resets the client, but a stateful firewall must have seen the SYN.
SYNTICK_INLINE Verdict steer_without_listener(__sk_buff* packet, const Context& context) {
  const Scratch& scratch = *context.scratch;
  AdmissionChecks checks{packet, context, nullptr};
  if (scratch.stage == Stage::kRefuse) return refuse_completion(packet);
  if (context.select_policy() != Policy::kStock && !scratch.is_self_test) {
    const Reason reason = decide_admission(scratch.segment, TupleState::kUnused, checks);
    // The listener behind NAT would reset a segment that has overtaken its completion.
    if (reason == Reason::kUnknownSegment && find_redirect(scratch) != nullptr &&
        (find_hooks(packet) & kConntrackHook) != 0 && !is_translated_flow(packet)) {
      return sample_unknown_segment(packet);
    }
    if (reason == Reason::kAccepted) {
      const Capacity capacity = find_redirect(scratch) == nullptr ? Capacity::kNone : Capacity::kAvailable;
      if (const Verdict verdict = claim_completion(packet, capacity); verdict != kLocal) return verdict;
      if (const Verdict verdict = check_firewall(packet, Destination::kClosedPort); verdict != kMayOpen)
        return verdict;
      release_handshake();
    } else if (reason != Reason::kReplay && !may_reset_segment() && !is_translated_flow(packet)) {
      return kDrop;
    }
  }
  release_completion(scratch);
  context.count_packet(Steering::kNoListener);
  return kPass;
}

}  // namespace syntick::server
