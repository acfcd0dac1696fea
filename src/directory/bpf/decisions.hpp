// What a server's programs ask the directory about a segment that fits no local connection
// (docs/forwarding.md). Callers check find_enabled_state() first.
#pragma once

#include "directory/bpf/arbitration.hpp"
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

// If the packet misses the forwarding program, its type makes Linux drop it instead of resetting its session.
SYNTICK_INLINE int request_forwarding(__sk_buff* packet, Owner owner, ForwardingKind kind) {
  packet->tc_index = make_send_index(owner, kind);
  call_helper<BPF_FUNC_skb_change_type>(packet, PACKET_OTHERHOST);
  return TC_ACT_UNSPEC;
}

// A packet is forwarded to its session once.
SYNTICK_INLINE int forward_to_owner(__sk_buff* packet, Owner owner) {
  if (is_received(packet, ForwardingKind::kMoved)) return drop_packet(PacketEvent::kNotOwner);
  return request_forwarding(packet, owner % kOwnerCount, ForwardingKind::kMoved);
}

// Call it before the cookie is checked. `is_half_open`: Linux has answered a SYN on the tuple.
// `is_new_handshake()` is asked only on a silent server's tuple. Returns kLocal or the verdict.
SYNTICK_INLINE int route_segment(__sk_buff* packet, const Segment& segment, bool is_half_open,
                                 auto is_new_handshake) {
  // Shorter than the interval of the process's repeats, which route_completion() must see.
  constexpr uint32_t kQueryFollowingMs = 100;
  const DirectoryState* state = find_value(dir_state, 0);
  if (state == nullptr || is_received(packet, ForwardingKind::kHandoff)) return kLocal;
  const uint64_t fingerprint = hash_session(bpf::get_words(segment.flow));
  Owner owner = look_up_owner(fingerprint, false);
  const Completion* completion = find_completion(fingerprint);
  if (completion != nullptr && completion->fingerprint != fingerprint) completion = nullptr;
  if (owner >= kFirstPeer) {
    // A client that reuses the tuple of a server that may be dead must not wait for it. The arbiter still
    // knows that server's own handshake.
    const PeerRoute& route = state->routes[bpf::make_opaque(owner) % kOwnerCount];
    if ((is_half_open && !route.is_current) ||
        (route.is_silent &&
         ((completion != nullptr && completion->acknowledgement == segment.acknowledgement &&
           completion->has_query()) ||
          is_new_handshake())))
      owner = kNoOwner;
  }
  // Until its claim arrives, a connection's segments follow its completion.
  if (completion != nullptr) {
    const uint32_t age_ms = get_time_ms() - completion->send_time_ms;
    const Owner receiver = completion->receiver;
    if (age_ms <= kMaxFeedLagMs && receiver >= kFirstPeer && receiver != owner)
      return request_forwarding(packet, receiver % kOwnerCount, ForwardingKind::kHandoff);
    if (age_ms <= kMaxFeedLagMs && completion->winner >= kFirstPeer && owner == kNoOwner)
      return forward_to_owner(packet, completion->winner);
    if (age_ms < kQueryFollowingMs && completion->winner == kNoOwner && completion->has_query() &&
        owner < kFirstPeer && completion->acknowledgement == segment.acknowledgement) {
      return request_forwarding(packet, get_arbiter(*state, segment.acknowledgement), ForwardingKind::kQuery);
    }
  }
  return owner < kFirstPeer ? kLocal : forward_to_owner(packet, owner);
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

// Tells the filters, and claims nothing: the SYN may be forged. Such SYNs must leave room for the openings.
SYNTICK_INLINE void announce_handshake(const LinuxHandshake& handshake) {
  constexpr uint64_t kMaxQueuedSize = 64 << 10;
  if (call_helper<BPF_FUNC_ringbuf_query, uint64_t>(&dir_openings, uint64_t{BPF_RB_AVAIL_DATA}) <
      kMaxQueuedSize)
    call_helper<BPF_FUNC_ringbuf_output>(&dir_openings, &handshake, sizeof(handshake),
                                         uint64_t{BPF_RB_NO_WAKEUP});
}

SYNTICK_INLINE void claim_session(const Flow& flow) { queue_opening(bpf::get_words(flow)); }

// A client may have sent the bare ACK to a peer, which opened the connection. The arbiter knows that, unless
// it has just changed. So a completion with more also waits for the feeds. A stale feed delays nobody.
SYNTICK_INLINE bool must_await_feeds(const DirectoryState& state, const Segment& segment,
                                     const Completion& completion, int64_t now_ms) {
  return (segment.payload_size != 0 || (segment.flags & kFin) != 0) && !completion.has_query() &&
         completion.time_ms >= state.current_until_ms && now_ms - state.current_until_ms < kMaxFeedLagMs &&
         now_ms - completion.time_ms < kCompletionTimeoutMs;
}

// Returns the verdict if the packet has become a query. Otherwise it sets the winner, and returns kLocal.
SYNTICK_INLINE int ask_arbiter(__sk_buff* packet, DirectoryState& state, Completion& completion,
                               int64_t now_ms) {
  const Owner arbiter = get_arbiter(state, completion.acknowledgement);
  if (arbiter < kFirstPeer) {
    completion.winner = grant_handshake(completion.fingerprint, completion.acknowledgement, kSelf);
    return kLocal;
  }
  // The feeds may have used up the whole timeout.
  if ((completion.has_query() && now_ms - completion.time_ms >= kCompletionTimeoutMs) ||
      !start_query(state.routes[arbiter], now_ms)) {
    count_event(PacketEvent::kUnarbitrated);
    completion.winner = kSelf;
    return kLocal;
  }
  completion.send_time_ms = now_ms;
  completion.interface_index = packet->ifindex;
  call_helper<BPF_FUNC_skb_load_bytes>(packet, 0, completion.mac_addresses, sizeof(completion.mac_addresses));
  return request_forwarding(packet, arbiter, ForwardingKind::kQuery);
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
  Completion* completion = record_completion(fingerprint, segment.acknowledgement);
  if (state == nullptr || completion == nullptr) return kLocal;
  if (is_received(packet, ForwardingKind::kHandoff)) completion->winner = completion->receiver = kSelf;
  // As in route_segment(), only a bare ACK gives up on a silent server.
  if (state->routes[completion->receiver % kOwnerCount].is_silent && segment.payload_size == 0)
    completion->receiver = kNoOwner;
  if (completion->receiver == kNoOwner) {
    const bool is_unclaimed = look_up_owner(fingerprint, false) != kSelf;
    const int64_t now_ms = get_time_ms();
    if (completion->winner == kNoOwner) {
      if (is_unclaimed && must_await_feeds(*state, segment, *completion, now_ms))
        return drop_packet(PacketEvent::kAwaitingFeeds);
      if (const int verdict = ask_arbiter(packet, *state, *completion, now_ms); verdict != kLocal)
        return verdict;
    }
    completion->send_time_ms = now_ms;
    if (completion->winner >= kFirstPeer) return forward_to_owner(packet, completion->winner);
    // This server may be holding the completion of a session that it has claimed.
    if (capacity == Capacity::kNone || (is_unclaimed && capacity == Capacity::kLastResort))
      completion->receiver = select_handoff_peer(*state, fingerprint, now_ms);
  }
  if (const Owner receiver = completion->receiver; receiver >= kFirstPeer)
    return request_forwarding(packet, receiver % kOwnerCount, ForwardingKind::kHandoff);
  completion->winner = completion->receiver = kSelf;
  claim_session(segment.flow);
  return kLocal;
}

// Returns the record of the segment's handshake, or null.
SYNTICK_INLINE Completion* find_own_completion(const Segment& segment) {
  const uint64_t fingerprint = hash_session(bpf::get_words(segment.flow));
  Completion* completion = find_completion(fingerprint);
  return completion != nullptr && completion->fingerprint == fingerprint &&
                 completion->acknowledgement == segment.acknowledgement
             ? completion
             : nullptr;
}

// For a handshake that this server has won and not opened. It may have no listener when the request arrives.
SYNTICK_INLINE void allow_handoff(const Segment& segment) {
  if (Completion* completion = find_own_completion(segment)) completion->receiver = kNoOwner;
}

// True if the peer to which this server has handed the completion has claimed its tuple. A further repeat
// would open the connection again once that peer is silent.
SYNTICK_INLINE bool is_handoff_claimed(const Segment& segment) {
  const Completion* completion = find_own_completion(segment);
  return completion != nullptr && completion->receiver >= kFirstPeer &&
         look_up_owner(completion->fingerprint, false) == completion->receiver;
}

// False while a peer may have the segment's session. Its retransmission then finds the feeds further on.
SYNTICK_INLINE bool is_absence_proven(const Segment& segment) {
  const DirectoryState* state = find_value(dir_state, 0);
  if (state == nullptr || (segment.flags & (kSyn | kRst)) != 0) return true;
  const int64_t complete_until_ms = state->complete_until_ms;  // before the lookup, which it must cover
  const uint64_t fingerprint = hash_session(bpf::get_words(segment.flow));
  Arrival* arrival = find_value(dir_arrivals, (fingerprint >> 16) % kArrivalCount);
  if (arrival == nullptr) return true;
  if (arrival->fingerprint != fingerprint || arrival->acknowledgement != segment.acknowledgement) {
    arrival->time_ms = get_time_ms();
    bpf::discard_loaded_values();
    arrival->acknowledgement = segment.acknowledgement;
    arrival->fingerprint = fingerprint;
  }
  if (arrival->time_ms < complete_until_ms) {
    const Entry entry = look_up_entry(fingerprint, false);
    if (get_owner(entry) < kFirstPeer && (entry & kContestedFlag) == 0) return true;
  }
  count_event(PacketEvent::kAwaitingFeeds);
  return false;
}

SYNTICK_INLINE bool is_own_session(const Flow& flow) {
  return look_up_owner(hash_session(bpf::get_words(flow)), false) == kSelf;
}

// For XDP, which must leave such a segment to the tc programs.
SYNTICK_INLINE bool is_peer_session(const Flow& flow) {
  return find_enabled_state() != nullptr &&
         look_up_owner(hash_session(bpf::get_words(flow)), false) >= kFirstPeer;
}

}  // namespace syntick::directory
