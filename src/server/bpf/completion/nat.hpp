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

// For a SYN that is left to Linux. If an earlier connection has left a reversed entry on its tuple, conntrack
// would call it invalid. Returns the verdict.
SYNTICK_BPF_FUNCTION int pass_syn(__sk_buff* packet) {
  const ConntrackState* state = find_value(conntrack_state, 0);
  if (state == nullptr || !state->has_reversed_entries || !apply_to_entry(packet, kReadEntry)) return kPass;
  const Context context;
  if (!context || !is_reversed(context.scratch->tracked)) return kPass;
  bpf_sock* socket = find_socket(packet, context.scratch->tracked.local_flow);
  const tcp_sock* connection =
      socket == nullptr || socket->state == BPF_TCP_LISTEN ? nullptr : get_full_socket(socket);
  Scratch& scratch = *context.scratch;
  if (connection == nullptr) {
    apply_to_entry(packet, kExpireEntry);
  } else {
    // Linux answers a keepalive as it would the SYN, by the connection's own route. A client that has
    // forgotten the connection then resets it, and tries again.
    scratch.output = {.flow = scratch.segment.flow,
                      .sequence = SYNTICK_READ_KERNEL(connection->rcv_nxt) - 1,
                      .acknowledgement = SYNTICK_READ_KERNEL(connection->snd_una),
                      .flags = kAck};
  }
  if (socket != nullptr) release_socket(socket);
  return connection == nullptr || substitute_output(packet) ? kPass : kDrop;
}

// For a segment that does not fit the connection on its tuple. True if NAT has redirected another flow to
// that connection, and so gives this one another source port.
SYNTICK_BPF_FUNCTION int has_found_redirected_socket(__sk_buff* packet) {
  Scratch* scratch = find_value(scratch_map, 0);
  ConntrackState* state = find_value(conntrack_state, 0);
  if (scratch == nullptr || state == nullptr || (find_hooks(packet) & kNatHook) == 0 ||
      (state->has_translated_flows && apply_to_entry(packet, kReadEntry))) {
    return false;
  }
  Flow& flow = scratch->segment.flow;
  flow = flow.get_reverse();
  const Flow& replies = scratch->tracked.local_flow;
  const bool is_redirected = apply_to_entry(packet, kReadEntry) &&
                             (replies.source_port != flow.source_port || replies.source != flow.source);
  flow = flow.get_reverse();
  if (is_redirected && !state->has_translated_flows) state->has_translated_flows = true;
  return is_redirected;
}

SYNTICK_BPF_FUNCTION int assign_translated_socket(__sk_buff* packet) {
  const Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr || packet->sk != nullptr || !apply_to_entry(packet, kReadEntry)) return false;
  const TrackedFlow& tracked = scratch->tracked;
  if (!is_reversed(tracked) || tracked.local_flow.source_port == scratch->segment.flow.source_port)
    return false;
  bpf_sock* socket = find_socket(packet, tracked.local_flow);
  if (socket == nullptr) return false;
  const long error = call_helper<BPF_FUNC_sk_assign>(packet, socket, uint64_t{0});
  release_socket(socket);
  return error == 0;
}

// For a packet that goes to Linux. Early demultiplexing precedes the translation of the client's port, and
// finds the connection with which that port clashed. NAT corrects this only in an entry's original direction.
SYNTICK_INLINE void resolve_port_clash(__sk_buff* packet) {
  const uint32_t* flag = find_value(has_port_clash, 0);
  if (flag != nullptr && *flag) [[unlikely]]
    assign_translated_socket(packet);
}

// For a segment whose port has no listener. Destination NAT may lead to one, which only a SYN can reveal.
// Otherwise Linux resets the client, but a stateful firewall must have seen the SYN. Returns the verdict.
SYNTICK_INLINE int steer_without_listener(__sk_buff* packet, const Context& context) {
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
      if (const int verdict = claim_completion(packet, capacity); verdict != kLocal) return verdict;
      if (const int verdict = check_firewall(packet); verdict != kMayOpen) return verdict;
      release_handshake();
    } else if (reason != Reason::kReplay && !may_reset_segment() && !is_translated_flow(packet)) {
      return kDrop;
    }
  }
  release_completion(scratch);
  context.count_packet(Steering::kNoListener);
  return scratch.segment.is_syn() ? pass_syn(packet) : kPass;
}

}  // namespace syntick::server
