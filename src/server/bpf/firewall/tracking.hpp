// Brings conntrack from an accepted SYN to the state in which it expects the completion.
#pragma once

#include "server/bpf/firewall/reconstruction.hpp"
#include "server/bpf/kernel/conntrack.hpp"
#include "server/bpf/packet/handshake_flags.hpp"

namespace syntick::server {

// True if the scratch's `tracked` has followed a listener's SYN-ACK, or the RST for its half-open socket.
SYNTICK_BPF_FUNCTION int needs_resynchronization() {
  const Scratch& scratch = get_singleton(scratch_map);
  if (scratch.tracked.is_reply) return false;
  const TrackedFlow& tracked = scratch.tracked;
  return (tracked.tcp_state == TCP_CONNTRACK_CLOSE ||
          (tracked.tcp_state == TCP_CONNTRACK_SYN_RECV &&
           tracked.server_end != scratch.segment.acknowledgement)) &&
         has_handshake_flag(kHalfOpenRemoved);
}

SYNTICK_BPF_FUNCTION int has_prerouting_rules(__sk_buff* packet, int priority) {
  const net* host = get_namespace(packet);
  return has_hook(get_ip_hooks<kPrerouting>(packet, host),
                  [&](const nf_hook_ops* hook) __attribute__((always_inline)) {
                    return SYNTICK_READ_KERNEL(hook->priority) == priority && has_active_rules(hook, host);
                  });
}

// Keeps the `raw` table from counting the handshake's second SYN. A rule restores its flags for conntrack.
SYNTICK_BPF_FUNCTION int disguise_syn(__sk_buff* packet) {
  const uint8_t flags = kDisguisedSynFlags;
  const uint32_t offset =
      kEthernetHeaderSize + (is_ipv4_packet(packet) ? kIpv4HeaderSize : kIpv6HeaderSize) + kTcpFlagsOffset;
  return has_prerouting_rules(packet, kResyncHookPriority) &&
         call_helper<BPF_FUNC_skb_store_bytes>(packet, offset, &flags, sizeof(flags), uint64_t{0}) == 0;
}

// Turns the completion into the segments that conntrack needs before it comes back with `stage`. With
// `includes_ack`, the entry of the SYN also gets the ACK, which will open the connection without it.
SYNTICK_BPF_FUNCTION Verdict substitute_missed_segments(__sk_buff* packet, Stage stage, int includes_ack) {
  const Context context;
  if (!make_broadcast(packet)) return kDrop;
  const Scratch* scratch = context.scratch;
  uint32_t interface_index = packet->ifindex;
  // NAT rules depend on the interface, so a pickup on the loopback device would get another translation.
  if (stage != Stage::kTrackedOnInterface &&
      (stage != Stage::kPickedUp || (scratch->tracked.status & IPS_NAT_MASK) == 0) &&
      (stage != Stage::kReversed || !has_handshake_flag(kAvoidsLoopback))) {
    interface_index = kLoopbackIndex;
    bypass_loopback_rps(packet);
  }
  const auto send_copy = [&](Sender sender, uint8_t flags) __attribute__((always_inline)) {
    return store_broadcast_segment(packet, sender, flags) &&
           call_helper<BPF_FUNC_clone_redirect>(packet, interface_index, uint64_t{BPF_F_INGRESS}) == 0;
  };
  const auto send_last = [&](Sender sender, uint8_t flags) __attribute__((always_inline)) {
    if (!store_broadcast_segment(packet, sender, flags)) return kDrop;
    return call_helper<BPF_FUNC_redirect, Verdict>(interface_index, uint64_t{BPF_F_INGRESS});
  };
  if (stage == Stage::kPickedUp) return send_last(kClient, kAck);  // only INPUT confirms its new entry
  packet->tc_index = kConntrackOnlyIndex;
  if (stage != Stage::kTrackedOnInterface)
    packet->mark = stage == Stage::kReversed ? kOpeningZoneMark : kDefaultZoneMark;
  if (stage == Stage::kReversed) return send_last(kServer, kAck);
  if (context.skips_syn()) return send_last(kClient, kAck);
  // Conntrack adopts the numbers of a SYN-ACK that answers a SYN that it has ignored. A SYN directly after an
  // RST would instead start a new connection, which limits would count.
  if (needs_resynchronization()) {
    if (!send_copy(kServer, kSyn | kAck) || !store_broadcast_segment(packet, kClient, kSyn)) return kDrop;
    if (stage == Stage::kTracked) disguise_syn(packet);
    call_helper<BPF_FUNC_clone_redirect>(packet, interface_index, uint64_t{BPF_F_INGRESS});
  }
  if (!includes_ack) return send_last(kServer, kSyn | kAck);
  return send_copy(kServer, kSyn | kAck) ? send_last(kClient, kAck) : kDrop;
}

// Sets the scratch's output to the bare ACK that opens the connection, and gives the packet the priority of
// the scratch's OpeningMethod. Returns whether the output has the translation that NAT will not apply.
SYNTICK_BPF_FUNCTION int apply_opening_method(__sk_buff* packet) {
  Scratch& scratch = get_singleton(scratch_map);
  scratch.output = scratch.segment;
  scratch.output.flags = kAck;
  if (scratch.opening_method == OpeningMethod::kPlain) return false;
  const bool is_tracked = scratch.opening_method == OpeningMethod::kTracked;
  packet->priority = is_tracked ? kTrackedPriority : kUntrackedPriority;
  if ((scratch.tracked.status & (is_tracked ? IPS_SRC_NAT : IPS_NAT_MASK)) == 0) return false;
  scratch.output.flow = is_tracked ? scratch.opening_flow : scratch.tracked.local_flow;
  return true;
}

}  // namespace syntick::server
