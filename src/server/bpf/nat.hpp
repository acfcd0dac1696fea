// Steers the packets that need more than a socket lookup on a host with NAT.
#pragma once

#include "server/bpf/completions.hpp"

namespace syntick::server {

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
  if (connection == nullptr) apply_to_entry(packet, kExpireEntry);
  // As with Linux's challenge ACK, a client that has forgotten the connection resets it and tries again.
  const int verdict = connection == nullptr ? kPass : send_keepalive(packet, context, connection);
  if (socket != nullptr) release_socket(socket);
  return verdict;
}

// For a segment whose port has no listener. Destination NAT may lead to one, which only a SYN can reveal.
// Returns the verdict.
SYNTICK_BPF_FUNCTION int steer_without_listener(__sk_buff* packet) {
  const Context context;
  if (!context) return kPass;
  const Scratch& scratch = *context.scratch;
  AdmissionChecks checks{packet, context, nullptr};
  if (context.get_service_settings().policies[scratch.service_index] != Policy::kStock &&
      !scratch.is_self_test && scratch.stage != Stage::kRefuse && (find_hooks(packet) & kNatHook) != 0 &&
      decide_admission(scratch.segment, TupleState::kUnused, checks) == Reason::kAccepted) {
    if (const int verdict = check_firewall(packet); verdict != kMayOpen) return verdict;
    release_handshake();
  }
  context.count_packet(Steering::kNoListener);
  return scratch.segment.is_syn() ? pass_syn(packet) : kPass;
}

}  // namespace syntick::server
