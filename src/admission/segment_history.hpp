// Recognizes repeats among the segments that have neither a connection nor a cookie. A real client
// retransmits with the same numbers, and randomly forged ACKs do not (journal/dead-session-search.md).
// Freestanding: also compiled to BPF.
#pragma once

#include "cookie/cookie.hpp"

namespace syntick {

// How long a segment that looks like a completion is not reset, in case its key is about to arrive.
inline constexpr int64_t kKeyGraceMs = 5000;

SYNTICK_INLINE bool is_bare_ack(const Segment& segment) {
  return segment.payload_size == 0 && (segment.flags & kFin) == 0;
}

inline constexpr uint32_t kMaxTransmissionCount = 3;
inline constexpr uint32_t kHistoryTickMs = 64;

struct RetransmissionRecord {
  bool is_repeat;
  // Its numbers have come in a bare ACK. That is how a handshake ends; a forgotten session begins with data.
  bool began_bare;
  // TCP sends any other segment at most twice before a reply: once, and as a loss probe. So this one starts
  // at the client's oldest unacknowledged byte, and is no later segment of a handshake.
  bool is_stream_head;
  uint8_t count;    // the times that it came, up to kMaxTransmissionCount
  uint32_t age_ms;  // since it first came or last was a stream head, within kHistoryTickMs
};

// One entry of a direct-mapped table that is zero-filled at first. A race or a collision loses a record.
struct HistoryEntry {
  uint32_t fingerprint : 16;
  uint32_t first_tick : 13;
  uint32_t count : 2;  // saturates
  uint32_t began_bare : 1;
};

// An entry must outlast a client's backed-off retransmission timer. At 250,000 forged ACKs/s, 91% of the
// entries survive for 3 s.
inline constexpr uint32_t kHistorySize = 1 << 23;

// `hash_key` is secret.
SYNTICK_INLINE uint64_t hash_transmission(const SipKey& hash_key, const Segment& segment) {
  return hash_flow(hash_key, segment.flow, segment.acknowledgement + (segment.sequence << 1));
}

// `stored_entry` has the index `hash % kHistorySize`. Without `records_repeat`, a repeat leaves it unchanged.
SYNTICK_INLINE RetransmissionRecord update_history_entry(HistoryEntry& stored_entry, uint64_t hash,
                                                         const Segment& segment, int64_t now_ms,
                                                         bool records_repeat) {
  constexpr uint32_t kTickMask = (1 << 13) - 1;
  constexpr int64_t kMinHeadAgeMs = 500;  // excludes copies that the network made

  const uint32_t tick = static_cast<uint64_t>(now_ms) / kHistoryTickMs & kTickMask;
  const auto fingerprint = static_cast<uint32_t>(hash >> 48);
  HistoryEntry entry = stored_entry;
  const bool is_repeat = entry.fingerprint == fingerprint;
  if (!is_repeat) entry = {fingerprint, tick, 0, 0};
  if (is_bare_ack(segment)) entry.began_bare = 1;  // also if its data overtook it
  if (entry.count < kMaxTransmissionCount) ++entry.count;

  const uint32_t age_ms = ((tick - entry.first_tick) & kTickMask) * kHistoryTickMs;
  const bool is_stream_head =
      entry.count == kMaxTransmissionCount && age_ms >= (entry.began_bare ? kKeyGraceMs : kMinHeadAgeMs);
  if (is_stream_head) entry.first_tick = tick;  // so a flood of one segment draws few resets
  if (records_repeat || !is_repeat) stored_entry = entry;
  return {is_repeat, entry.began_bare != 0, is_stream_head, static_cast<uint8_t>(entry.count), age_ms};
}

SYNTICK_INLINE RetransmissionRecord record_transmission(HistoryEntry* table, const SipKey& hash_key,
                                                        const Segment& segment, int64_t now_ms) {
  const uint64_t hash = hash_transmission(hash_key, segment);
  return update_history_entry(table[hash % kHistorySize], hash, segment, now_ms, true);
}

}  // namespace syntick
