// Decides who answers a SYN. The tc and the XDP program share these rules.
#pragma once

#include "server/bpf/kernel/accept_queues.hpp"
#include "server/bpf/kernel/hooks.hpp"
#include "server/bpf/kernel/sockets.hpp"
#include "server/bpf/load/congestion.hpp"
#include "server/bpf/packet/floods.hpp"
#include "server/bpf/packet/leased_keys.hpp"
#include "server/bpf/packet/routes.hpp"

namespace syntick::server {

enum class SynAction : uint8_t { kAnswer, kLeaveToSocket, kLeaveToListener, kRefuse };

SYNTICK_INLINE bool has_ipsec_policy(const tcp_sock* listener) {
  return SYNTICK_IS_KERNEL_MEMBER_SET(reinterpret_cast<const sock*>(listener)->sk_policy[1]);
}

// Whether a cookie may replace one of the listener's half-open connections.
SYNTICK_BPF_FUNCTION int can_replace_handshake(uint64_t listener_address) {
  const tcp_sock* listener = SYNTICK_CAST_KERNEL(tcp_sock, reinterpret_cast<const void*>(listener_address));
  return SYNTICK_READ_KERNEL(reinterpret_cast<const sock_common*>(listener)->skc_bound_dev_if) == 0 &&
         !is_accept_queue_above(listener, kWholeQueue) && !has_ipsec_policy(listener) &&
         can_take_cookies(listener);
}

// A forged SYN may have left a half-open connection on a client's tuple. Linux would send that client only a
// rate-limited ACK.
SYNTICK_INLINE bool replaces_handshake(const Scratch& scratch, bpf_sock* socket, Policy policy) {
  const auto* request = call_helper<BPF_FUNC_skc_to_tcp_request_sock, tcp_request_sock*>(socket);
  if (request == nullptr || SYNTICK_READ_KERNEL(request->rcv_isn) == scratch.segment.sequence ||
      policy < Policy::kIssueUnderFlood || (policy == Policy::kIssueUnderFlood && !has_flood_hold(scratch))) {
    return false;
  }
  return can_replace_handshake(get_listener_address(request));
}

// `socket` is the result of find_socket(). Call after update_keys_per_tick().
SYNTICK_INLINE SynAction decide_syn(const Scratch& scratch, bpf_sock* socket, Policy policy) {
  if (socket->state != BPF_TCP_LISTEN) {
    if (replaces_handshake(scratch, socket, policy)) return SynAction::kAnswer;
    // Linux repeats its own SYN-ACK, or has the client reset a connection that it has forgotten.
    const bool is_closed = socket->state == BPF_TCP_TIME_WAIT;
    return is_closed && policy == Policy::kIssueAlways ? SynAction::kAnswer : SynAction::kLeaveToSocket;
  }
  const tcp_sock* listener = get_full_socket(socket);
  if (policy < Policy::kIssueUnderFlood || listener == nullptr) return SynAction::kLeaveToListener;
  const bool is_congested = detect_congestion(scratch, listener);
  if ((policy == Policy::kIssueUnderFlood && !detect_flood(scratch, listener) && !is_congested) ||
      !can_take_cookies(listener) || has_ipsec_policy(listener)) {
    return SynAction::kLeaveToListener;
  }
  const uint32_t limit = get_syn_queue_limit(is_congested, listener);
  return are_accept_queues_full(listener, limit) ? SynAction::kRefuse : SynAction::kAnswer;
}

SYNTICK_INLINE void record_refusal(const Context& context) {
  if (FloodState* floods = find_value(flood_state, 0))
    extend_flood(floods->services[context.scratch->service_index].refusal_end);
  context.count_packet(Outcome::kShed);
  context.count_packet(Steering::kSynAcceptQueueFull);
}

SYNTICK_INLINE bool is_bound_to_device(bpf_sock* socket) {
  const auto* common = reinterpret_cast<const sock_common*>(get_full_socket(socket));
  // One instruction may not read through pointers of two kinds.
  if (common != nullptr) return make_opaque(SYNTICK_READ_KERNEL(common->skc_bound_dev_if)) != 0;
  common = call_helper<BPF_FUNC_skc_to_tcp_timewait_sock, sock_common*>(socket);
  return common != nullptr && SYNTICK_READ_KERNEL(common->skc_bound_dev_if) != 0;
}

// True if Linux would send its own SYN-ACK by `route`. Of several gateways, it may avoid a silent one.
SYNTICK_INLINE bool can_carry_syn_ack(const RouteEntry& route, bool is_listener_bound,
                                      uint32_t arrival_index) {
  const NextHop& next_hop = route.next_hop;
  return !next_hop.is_ambiguous &&
         (!is_listener_bound ||
          (next_hop.suits_bound_listener && next_hop.interface_index == arrival_index)) &&
         (route.gateway_mac_address != MacAddress{} || !next_hop.is_multipath || !next_hop.is_ethernet);
}

// Call after update_keys().
SYNTICK_INLINE bool is_detaching(const Context& context) {
  const Scratch& scratch = *context.scratch;
  return scratch.now_ms < context.state->drain_deadline_ms ||
         scratch.now_ms >= context.state->leases.leases[scratch.lease_version & 1].issue_end_ms;
}

}  // namespace syntick::server
