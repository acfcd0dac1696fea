// Brings conntrack from an accepted SYN to the state in which it expects the completion.
#pragma once

#include "server/bpf/completion/records.hpp"
#include "server/bpf/completion/upcalls.hpp"
#include "server/bpf/firewall/egress.hpp"
#include "server/bpf/firewall/reconstruction.hpp"
#include "server/bpf/kernel/conntrack.hpp"
#include "server/bpf/kernel/hooks.hpp"
#include "server/bpf/packet/backlog.hpp"

namespace syntick::server {

// Instead of a verdict: the current packet may open its connection.
inline constexpr int kMayOpen = 100;

// The tc_index of a reconstructed segment that needs kOpeningPriority, which a redirect would clear.
inline constexpr uint32_t kOpeningZoneIndex = kStageBase - 17;
inline constexpr uint32_t kClientZoneIndex = kStageBase - 18;  // the same for kClientZonePriority

// The application's listener has got the handshake's SYN.
inline constexpr uint32_t kListenerAnsweredMark = 0x8000'0010;
// The completion has removed a half-open socket of its own SYN. Another CPU may still be sending that
// socket's SYN-ACK, which conntrack then takes for the answer to the reconstructed SYN.
inline constexpr uint32_t kHalfOpenRemovedMark = 0x8000'0040;

// True if the scratch's `tracked` has followed a listener's SYN-ACK, or the RST for its half-open socket.
SYNTICK_BPF_FUNCTION int needs_resynchronization() {
  const Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr || scratch->tracked.is_reply) return false;
  const TrackedFlow& tracked = scratch->tracked;
  return (tracked.tcp_state == TCP_CONNTRACK_CLOSE ||
          (tracked.tcp_state == TCP_CONNTRACK_SYN_RECV &&
           tracked.server_end != scratch->segment.acknowledgement)) &&
         (test_handshake_mark(kListenerAnsweredMark, false) ||
          test_handshake_mark(kHalfOpenRemovedMark, false));
}

// For a completion that cannot take its next step now. Its client may never repeat it, so the process does.
// Returns the verdict.
SYNTICK_INLINE int postpone_completion(__sk_buff* packet) {
  release_handshake();
  return defer_segment(packet, static_cast<uint32_t>(Reason::kServerFull));
}

// Turns the completion into the segments that the scratch's `tracked` has missed, and queues it again behind
// them with `next_stage`, which also selects their path. Returns the verdict.
SYNTICK_BPF_FUNCTION int send_missed_segments(__sk_buff* packet, uint32_t next_stage) {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return kDrop;
  const auto stage = static_cast<Stage>(next_stage);
  if (!requeue_copy(packet, *scratch, stage, kSecondPassFlag)) return postpone_completion(packet);
  if (!make_broadcast(packet)) return kDrop;
  uint32_t interface_index = packet->ifindex;
  // NAT rules depend on the interface, so a pickup on the loopback device would get another translation.
  if (stage != Stage::kTrackedOnInterface &&
      (stage != Stage::kPickedUp || (scratch->tracked.status & IPS_NAT_MASK) == 0)) {
    interface_index = kLoopbackIndex;
    bypass_loopback_rps(packet);
  }
  const auto send_copy = [&](Sender sender, uint8_t flags) __attribute__((always_inline)) {
    return store_broadcast_segment(packet, sender, flags) &&
           call_helper<BPF_FUNC_clone_redirect>(packet, interface_index, uint64_t{BPF_F_INGRESS}) == 0;
  };
  // Conntrack adopts the numbers of a SYN-ACK that answers a SYN that it has ignored. A SYN directly after an
  // RST would instead start a new connection, which limits would count.
  const auto resynchronize_entry = [&]() __attribute__((always_inline)) {
    return !needs_resynchronization() || (send_copy(kServer, kSyn | kAck) && send_copy(kClient, kSyn));
  };
  const bool creates_entry = stage == Stage::kPickedUp;
  if (!creates_entry) packet->tc_index = kConntrackOnlyIndex;
  // The server's own zone rule overrides NOTRACK on the loopback device.
  if (stage == Stage::kTrackedOnInterface && !scratch->tracked.is_reply) {
    const uint32_t next_interface_index = interface_index;
    const uint32_t queue_mapping = packet->queue_mapping;
    interface_index = kLoopbackIndex;
    bypass_loopback_rps(packet);
    packet->tc_index = kClientZoneIndex;
    if (!resynchronize_entry() || !send_copy(kServer, kSyn | kAck) || !send_copy(kClient, kAck)) return kDrop;
    interface_index = next_interface_index;
    packet->queue_mapping = queue_mapping;
    packet->tc_index = kConntrackOnlyIndex;
  } else if (!creates_entry && !resynchronize_entry()) {
    return kDrop;
  }
  bool is_stored = false;
  if (creates_entry) {
    is_stored = store_broadcast_segment(packet, kClient, kAck);
  } else if (scratch->tracked.is_reply) {
    is_stored = send_copy(kServer, kSyn) && send_copy(kClient, kSyn | kAck) &&
                store_broadcast_segment(packet, kServer, kAck);
  } else if (apply_in_zone(packet, kOpeningZone, kFindEntry)) {
    // The client's own entry will miss the ACK that opens the connection.
    is_stored = send_copy(kServer, kSyn | kAck);
    packet->tc_index = kOpeningZoneIndex;
    is_stored = is_stored && (stage != Stage::kTracked || send_copy(kServer, kAck));
    packet->tc_index = kConntrackOnlyIndex;
    is_stored = is_stored && store_broadcast_segment(packet, kClient, kAck);
  } else {
    is_stored = store_broadcast_segment(packet, kServer, kSyn | kAck);
  }
  return is_stored ? call_helper<BPF_FUNC_redirect, int>(interface_index, uint64_t{BPF_F_INGRESS}) : kDrop;
}

// With any NAT chain, nf_nat_ipv4_local_in() compares a packet's source port with that of its socket, which
// bpf_sk_assign_tcp_reqsk() leaves uninitialized, and detaches the socket. It skips the reply direction. A
// repeated SYN's entry may have seen a reply, if the segments of an earlier attempt were still in the
// backlog. The first NAT chain may be newer than the entry.
SYNTICK_INLINE bool needs_reversal(const TrackedFlow& tracked, uint32_t hooks) {
  return ((tracked.status & IPS_SRC_NAT_DONE) != 0 || (hooks & kNatHook) != 0) &&
         (!tracked.is_reply || (tracked.status & IPS_SEEN_REPLY) == 0);
}

// Only the ACK that opens the connection needs a reversed entry. If that is in kOpeningZone, the connection
// keeps the entry of its SYN, which is `tracked`. Otherwise it replaces that.
SYNTICK_INLINE uint16_t select_reversal_zone(__sk_buff* packet, const Scratch& scratch) {
  const TrackedFlow& tracked = scratch.tracked;
  const nf_hook_entries* hooks = get_ip_hooks<kPrerouting>(packet);
  // A rule's RST may have closed the entry of that ACK.
  const bool was_refused = is_recorded_completion(kAttempted) &&
                           apply_in_zone(packet, kOpeningZone, kFindEntry) &&
                           !apply_in_zone(packet, kOpeningZone, kFindEstablishedEntry);
  const bool can_keep_entry = !tracked.is_reply &&
                              (tracked.tcp_state <= TCP_CONNTRACK_ESTABLISHED || needs_resynchronization()) &&
                              tracked.local_flow.source == scratch.segment.flow.source && !was_refused;
  return can_keep_entry && hooks != nullptr && has_hook_with_priority(hooks, kOpeningHookPriority)
             ? kOpeningZone
             : 0;
}

// Returns the verdict.
SYNTICK_BPF_FUNCTION int track_reversed_handshake(__sk_buff* packet, uint32_t zone) {
  // Before Linux 6.11, a program can insert no entry into a zone.
  if (!insert_reversed_entry(packet, zone) && (zone != kOpeningZone || !insert_reversed_entry(packet, 0)))
    return postpone_completion(packet);
  return send_missed_segments(packet, static_cast<uint32_t>(Stage::kTracked));
}

// For a handshake whose SYN has left no entry, but whose segments may need one. Returns kMayOpen or the
// verdict.
SYNTICK_INLINE int track_handshake_without_syn(__sk_buff* packet, Stage next_stage) {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return kDrop;
  scratch->tracked = {.local_flow = scratch->segment.flow};
  // The rules in INPUT must see the self-test's completion where NAT sends a client's.
  if (const Settings* configuration = find_value(settings, 0);
      configuration != nullptr && scratch->is_self_test) {
    Flow& flow = scratch->tracked.local_flow;
    flow.destination = configuration->self_test.listener.address;
    flow.destination_port = configuration->self_test.listener.port;
    if (flow.destination != scratch->segment.flow.destination ||
        flow.destination_port != scratch->segment.flow.destination_port)
      scratch->tracked.status = IPS_DST_NAT;
  }
  if (insert_reversed_entry(packet, 0))
    return send_missed_segments(packet, static_cast<uint32_t>(next_stage));
  return next_stage == Stage::kTrackedWithoutSyn ? kMayOpen : kDrop;  // a full table stops no untracked flow
}

// After the firewall has accepted the SYN. Returns kMayOpen or the verdict.
SYNTICK_BPF_FUNCTION int track_handshake(__sk_buff* packet, uint32_t hooks) {
  const Scratch* scratch = find_value(scratch_map, 0);
  ConntrackState* state = find_value(conntrack_state, 0);
  if (scratch == nullptr || state == nullptr) return kDrop;
  if ((hooks & kConntrackHook) == 0) return kMayOpen;
  if (!apply_to_entry(packet, kReadEntry))
    return (hooks & kNatHook) == 0 ? kMayOpen
                                   : track_handshake_without_syn(packet, Stage::kTrackedWithoutSyn);
  const uint32_t status = scratch->tracked.status;
  if ((status & IPS_DST_NAT) != 0 && !state->has_translated_flows) state->has_translated_flows = true;
  if (needs_reversal(scratch->tracked, hooks))
    return track_reversed_handshake(packet, select_reversal_zone(packet, *scratch));
  if ((status & IPS_SEEN_REPLY) != 0 && !needs_resynchronization()) {
    // An earlier completion has come this far, but a full backlog may have lost its segments.
    const bool is_incomplete =
        is_reversed(scratch->tracked) && scratch->tracked.tcp_state < TCP_CONNTRACK_ESTABLISHED;
    return is_incomplete ? send_missed_segments(packet, static_cast<uint32_t>(Stage::kTracked)) : kMayOpen;
  }
  return send_missed_segments(packet, static_cast<uint32_t>(Stage::kTracked));
}

// For the stages of send_missed_segments(). The rules may have dropped those segments, so
// each path is followed by a less exact one. Returns kMayOpen or the verdict.
SYNTICK_BPF_FUNCTION int verify_tracking(__sk_buff* packet, uint32_t hooks) {
  const Context context;
  if (!context) return kDrop;
  const Scratch* scratch = context.scratch;
  if (scratch->stage == Stage::kPickedUp) {
    apply_to_entry(packet, kMarkEntryReplied);
    if (context.skips_syn() || !apply_in_zone(packet, kOpeningZone, kReadEntry)) return kMayOpen;
    const Flow syn_flow = scratch->tracked.local_flow;
    if (!apply_to_entry(packet, kReadEntry) || scratch->tracked.local_flow != syn_flow) {
      apply_to_entry(packet, kExpireEntry);  // the next attempt begins with a SYN
      release_handshake();
      return defer_segment(packet, static_cast<uint32_t>(Reason::kFirewallDropped));
    }
    packet->priority = kOpeningPriority;
    return kMayOpen;
  }
  // The client has reset it, or the table is full.
  if (!apply_to_entry(packet, kReadEntry))
    return test_handshake_mark(kAbortMark, false) ? kDrop : postpone_completion(packet);
  const TrackedFlow& tracked = scratch->tracked;
  if (scratch->stage == Stage::kTrackedWithoutSyn) {
    // The rules may exempt the other segments too.
    if (tracked.tcp_state == TCP_CONNTRACK_NONE && apply_to_entry(packet, kExpireEntry))
      apply_to_entry(packet, kExpireEntry);  // the lookup deletes it
    return kMayOpen;
  }
  const bool has_seen_segments = tracked.is_reply
                                     ? tracked.tcp_state == TCP_CONNTRACK_ESTABLISHED
                                     : (tracked.status & IPS_SEEN_REPLY) != 0 && !needs_resynchronization();
  if (has_seen_segments && (context.skips_syn() || !needs_reversal(tracked, hooks))) [[likely]]
    return kMayOpen;
  if (has_seen_segments && !tracked.is_reply) {
    if (!apply_in_zone(packet, kOpeningZone, kFindEstablishedEntry))
      return track_reversed_handshake(packet, 0);  // the rules have changed meanwhile
    packet->priority = kOpeningPriority;
    return kMayOpen;
  }
  if (scratch->stage == Stage::kTracked)
    return send_missed_segments(packet, static_cast<uint32_t>(Stage::kTrackedOnInterface));
  // With NAT, an entry in the client's direction would get it reset, so it waits for another attempt.
  if (!context.skips_syn() && (hooks & kNatHook) != 0 &&
      !apply_in_zone(packet, kOpeningZone, kFindEstablishedEntry))
    return postpone_completion(packet);
  apply_to_entry(packet, kExpireEntry);
  return send_missed_segments(packet, static_cast<uint32_t>(Stage::kPickedUp));
}

}  // namespace syntick::server
