// What a server's programs ask the directory about a segment that fits no local connection
// (docs/forwarding.md). Callers check find_enabled_state() first.
#pragma once

#include "directory/bpf/maps.hpp"
#include "packet/segment.hpp"

namespace syntick::directory {

// Instead of a verdict: the segment is this server's to handle.
inline constexpr int kLocal = 110;

// Whether this server can open a completion's connection now.
enum class Capacity : uint32_t {
  kAvailable,
  kLastResort,  // it is full or draining, but can hold or open a completion that no peer takes
  kNone,
};

SYNTICK_INLINE int64_t get_time_ms() { return bpf::get_monotonic_ns() / 1'000'000; }

SYNTICK_INLINE Arrival* find_arrival(uint64_t fingerprint, bool is_completion) {
  return find_value(dir_arrivals, (fingerprint >> 16) % kArrivalCount + (is_completion ? kArrivalCount : 0));
}

SYNTICK_INLINE Arrival* record_arrival(uint64_t fingerprint, uint32_t acknowledgement, bool is_completion) {
  Arrival* arrival = find_arrival(fingerprint, is_completion);
  if (arrival != nullptr &&
      (arrival->fingerprint != fingerprint || arrival->acknowledgement != acknowledgement)) {
    arrival->time_ms = get_time_ms();
    arrival->owner = kNoOwner;
    bpf::discard_loaded_values();
    arrival->acknowledgement = acknowledgement;
    arrival->fingerprint = fingerprint;
  }
  return arrival;
}

// If the packet misses the forwarding program, its type makes Linux drop it instead of resetting its session.
SYNTICK_INLINE int request_forwarding(__sk_buff* packet, Owner owner, ForwardingKind kind) {
  packet->tc_index = make_send_index(owner, kind);
  call_helper<BPF_FUNC_skb_change_type>(packet, PACKET_OTHERHOST);
  return TC_ACT_UNSPEC;
}

// The peer that has just got the flow's completion from this server, and may not have claimed it yet.
SYNTICK_INLINE Owner find_recent_handoff(const DirectoryState& state, uint64_t fingerprint) {
  if (state.last_handoff_ms + kMaxFeedLagMs < state.current_until_ms) [[likely]]
    return kNoOwner;
  const Arrival* arrival = find_arrival(fingerprint, true);
  return arrival != nullptr && arrival->fingerprint == fingerprint &&
                 arrival->time_ms + kMaxFeedLagMs >= get_time_ms()
             ? arrival->owner
             : kNoOwner;
}

// Call it before the cookie is checked. `is_half_open`: Linux has answered a SYN on the tuple. Returns kLocal
// or the verdict.
SYNTICK_INLINE int route_segment(__sk_buff* packet, const Flow& flow, bool is_half_open) {
  const DirectoryState* state = find_value(dir_state, 0);
  if (state == nullptr || packet->tc_index == make_received_index(ForwardingKind::kHandoff)) return kLocal;
  const uint64_t fingerprint = hash_session(bpf::get_words(flow));
  const Owner owner = look_up_owner(fingerprint, false);
  const bool is_received = packet->tc_index == make_received_index(ForwardingKind::kMoved);
  if (const Owner receiver = find_recent_handoff(*state, fingerprint);
      receiver >= kFirstPeer && receiver != owner)
    return request_forwarding(packet, receiver, ForwardingKind::kHandoff);
  if (owner < kFirstPeer) return kLocal;
  // The client has just sent its SYN here, so it reuses the tuple of a server that may be dead.
  if (is_half_open && !state->routes[bpf::make_opaque(owner) % kOwnerCount].is_current) return kLocal;
  if (is_received) return drop_packet(PacketEvent::kNotOwner);
  return request_forwarding(packet, owner, ForwardingKind::kMoved);
}

SYNTICK_BPF_FUNCTION int queue_opening(const Words<Flow>* flow) {
  DirectoryState* state = find_value(dir_state, 0);
  if (state == nullptr || flow == nullptr) return 0;
  Opening* opening =
      call_helper<BPF_FUNC_ringbuf_reserve, Opening*>(&dir_openings, sizeof(Opening), uint64_t{0});
  if (opening == nullptr) {
    __sync_fetch_and_add(&state->lost_opening_count, 1);
    return 0;
  }
  *opening = {bpf::get_value(flow), 0, get_time_ms()};
  call_helper<BPF_FUNC_ringbuf_submit>(opening, uint64_t{BPF_RB_NO_WAKEUP});
  return 0;
}

SYNTICK_INLINE void claim_session(const Flow& flow) { queue_opening(bpf::get_words(flow)); }

// A client may have sent the bare ACK to a peer, which opened the connection. So a completion with more waits
// for the feeds, by means of its retransmission. A stale feed delays nobody.
SYNTICK_INLINE bool must_await_feeds(const DirectoryState& state, const Arrival& arrival, int64_t now_ms) {
  return arrival.time_ms >= state.current_until_ms && now_ms - state.current_until_ms < kMaxFeedLagMs &&
         now_ms - arrival.time_ms < kMaxFeedLagMs / 2;
}

SYNTICK_INLINE Owner select_handoff_peer(const DirectoryState& state, uint64_t fingerprint, int64_t now_ms) {
  const uint64_t count = state.handoff_count;
  if (count == 0 || now_ms - state.current_until_ms >= kMaxFeedLagMs) return kNoOwner;
  return state.handoff_owners[bpf::make_opaque(fingerprint % count) % kOwnerCount] % kOwnerCount;
}

// For a valid completion that is no replay. Returns the verdict, or kLocal after it has claimed the session.
SYNTICK_INLINE int route_completion(__sk_buff* packet, const Segment& segment, Capacity capacity) {
  DirectoryState* state = find_value(dir_state, 0);
  const uint64_t fingerprint = hash_session(bpf::get_words(segment.flow));
  Arrival* arrival = record_arrival(fingerprint, segment.acknowledgement, true);
  if (state == nullptr || arrival == nullptr) return kLocal;
  if (arrival->owner == kNoOwner && packet->tc_index != make_received_index(ForwardingKind::kHandoff)) {
    const bool is_unclaimed = look_up_owner(fingerprint, false) != kSelf;
    const int64_t now_ms = get_time_ms();
    if (is_unclaimed && (segment.payload_size != 0 || (segment.flags & kFin) != 0) &&
        must_await_feeds(*state, *arrival, now_ms))
      return drop_packet(PacketEvent::kAwaitingFeeds);
    // This server may be holding the completion of a session that it has claimed.
    if (capacity == Capacity::kNone || (is_unclaimed && capacity == Capacity::kLastResort)) {
      arrival->owner = select_handoff_peer(*state, fingerprint, now_ms);
      if (arrival->owner != kNoOwner) state->last_handoff_ms = arrival->time_ms = now_ms;
    }
  }
  const Owner owner = arrival->owner;
  if (owner >= kFirstPeer && packet->tc_index != make_received_index(ForwardingKind::kHandoff))
    return request_forwarding(packet, owner % kOwnerCount, ForwardingKind::kHandoff);
  arrival->owner = kSelf;
  claim_session(segment.flow);
  return kLocal;
}

// False while a peer may have the segment's session. Its retransmission then finds the feeds further on.
SYNTICK_INLINE bool is_absence_proven(const Segment& segment) {
  const DirectoryState* state = find_value(dir_state, 0);
  if (state == nullptr || (segment.flags & (kSyn | kRst)) != 0) return true;
  const int64_t complete_until_ms = state->complete_until_ms;  // before the lookup, which it must cover
  const uint64_t fingerprint = hash_session(bpf::get_words(segment.flow));
  const Arrival* arrival = record_arrival(fingerprint, segment.acknowledgement, false);
  if (arrival != nullptr && arrival->time_ms < complete_until_ms &&
      look_up_owner(fingerprint, false) < kFirstPeer)
    return true;
  count_event(PacketEvent::kAwaitingFeeds);
  return false;
}

// For XDP, which must leave such a segment to the tc programs.
SYNTICK_INLINE bool is_peer_session(const Flow& flow) {
  return find_enabled_state() != nullptr &&
         look_up_owner(hash_session(bpf::get_words(flow)), false) >= kFirstPeer;
}

}  // namespace syntick::directory
