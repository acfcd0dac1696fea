// The storage of the segments that a server holds. Freestanding: it is in a BPF map, so that it outlives the
// process.
#pragma once

#include "admission/deferral.hpp"

namespace syntick {

struct HeldSegment {
  Deferral deferral;
  int64_t start_ms;
  int64_t last_probe_ms;     // for kTupleInUse: when its client last answered a challenge
  uint16_t probe_count;      // unused; an upgrade inherits only maps with the same layout
  uint8_t unanswered_count;  // submissions since admission last deferred it
  bool has_data;             // the client has sent data, which it retransmits
  bool is_finished;
  bool is_used;
};

// Zero-filled at first.
struct HeldSegments {
  // Twice a server's share of 30,000 connections/s, for as long as a completion is held.
  static constexpr uint32_t kCapacity = 1 << 16;

  uint32_t end_index;  // no entry from here on has ever been used
  HeldSegment entries[kCapacity];
};

}  // namespace syntick
