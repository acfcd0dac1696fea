// Keeps a client's first data in order. While its earlier segments wait in the segment queue, a later one
// that went straight to the new socket would look like loss, and the client would retransmit and slow down.
#pragma once

#include "server/bpf/sockets.hpp"

namespace syntick::kernel {

struct FirstFlight {
  uint32_t end_sequence;  // of the last queued segment
  // How many more segments may follow it. This bounds the process's work, and the harm if it is down.
  uint32_t remaining_count;
};

// Direct-mapped. A collision costs a retransmission, or a needless pass through the queue.
inline constexpr uint32_t kFirstFlightIndexBits = 14;
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, FirstFlight, 1 << kFirstFlightIndexBits>
    first_flights{};

SYNTICK_INLINE FirstFlight* find_first_flight(const Flow& flow) {
  return bpf::find_value(first_flights, hash_client(flow) >> (32 - kFirstFlightIndexBits));
}

// Call when `segment`, which has no connection yet, is queued.
SYNTICK_INLINE void record_first_flight(const Segment& segment) {
  constexpr uint32_t kMaxFollowerCount = 64;
  if (segment.payload_size == 0) return;
  if (FirstFlight* flight = find_first_flight(segment.flow)) {
    *flight = {segment.sequence + segment.payload_size, kMaxFollowerCount};
  }
}

// True if `segment` must be queued, because its socket has yet to receive data that was queued before it.
SYNTICK_INLINE bool extend_first_flight(const Segment& segment, uint32_t receive_next) {
  constexpr uint32_t kMaxQueuedSize = 1 << 17;  // twice the largest window of a SYN-ACK
  const bool is_bare_ack = segment.payload_size == 0 && (segment.flags & kFin) == 0;
  if (is_bare_ack || !is_before(receive_next, segment.sequence)) return false;
  FirstFlight* flight = find_first_flight(segment.flow);
  if (flight == nullptr || flight->remaining_count == 0) return false;
  const uint32_t queued_size = flight->end_sequence - receive_next;
  if (queued_size == 0 || queued_size > kMaxQueuedSize) return false;
  *flight = {segment.sequence + segment.payload_size, flight->remaining_count - 1};
  return true;
}

}  // namespace syntick::kernel
