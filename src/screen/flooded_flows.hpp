// A flood that repeats a tuple with random numbers guesses a cookie after about 2^25 segments, and would then
// pass as that false connection's. This table follows a flow's numbers from its completion, for as long as it
// is flooded, and finds the segments that are far from them. Any thread may use it.
#pragma once

#include <algorithm>
#include <cstdlib>

#include "responder/token_bucket.hpp"

namespace syntick {

// All zeros is the empty table. It forgets a flow for good after a second without a flood, so it never judges
// an older session, and a session whose numbers it has lost passes again as soon as its retransmissions back
// off.
class FloodedFlows {
 public:
  // A flow is flooded in a second with more far segments than this, which all pass.
  static constexpr uint32_t kMaxFarCount = 64;

  struct Numbers {
    uint32_t sequence;
    uint32_t acknowledgement;
  };

  // For a valid cookie. One on an older session, which has no entry, may itself be a guess.
  void record_completion(uint64_t fingerprint, Numbers numbers, bool has_session, uint64_t now_ns) {
    Slot& slot = get_slot(fingerprint);
    const uint64_t state = slot.state.load();
    const bool is_live = get_age(state, now_ns) < 2 * kTicksPerSecond;
    if (is_live && has_tag(state, fingerprint)) return store_numbers(slot, numbers);
    if (has_session || (is_live && get_far_count(state) != 0)) return;
    slot.state.store(0);
    store_numbers(slot, numbers);
    slot.state.store(make_state(fingerprint, now_ns, 0));
  }

  // If false, is_forged() is too.
  bool may_contain_flow(uint64_t fingerprint) {
    return has_tag(get_slot(fingerprint).state.load(), fingerprint);
  }

  // Call for each other segment of a known flow.
  bool is_forged(uint64_t fingerprint, Numbers numbers, bool has_ack_flag, uint64_t now_ns) {
    Slot& slot = get_slot(fingerprint);
    const uint64_t state = slot.state.load();
    if (!has_tag(state, fingerprint)) return false;
    const bool is_flooded = get_far_count(state) == kMaxFarCount;
    if (const uint32_t age = get_age(state, now_ns); age >= kTicksPerSecond) {
      slot.state.compare_and_swap(
          state, is_flooded && age < 2 * kTicksPerSecond ? make_state(fingerprint, now_ns, 1) : 0);
      return false;
    }
    const uint64_t last = slot.numbers.load();
    const uint64_t distance = std::max(get_distance(numbers.sequence, last >> 32),
                                       has_ack_flag ? get_distance(numbers.acknowledgement, last) : 0);
    if (distance > kMaxDistance) {
      if (!is_flooded) slot.state.compare_and_swap(state, state + 1);
      return is_flooded;
    }
    // Forged segments that are near by chance must not walk the numbers away from a real session's.
    if (has_ack_flag && (get_far_count(state) == 0 || distance <= kMaxDistance / 4))
      store_numbers(slot, numbers);
    return false;
  }

 private:
  static constexpr uint32_t kSlotCount = 1 << 14;
  // Above Linux's largest default window. One random number is this near once in 256 times.
  static constexpr uint64_t kMaxDistance = 1 << 23;
  static constexpr uint32_t kTicksPerSecond = 16;
  static constexpr uint32_t kTickMask = (1 << 24) - 1;

  struct Slot {
    SharedWord<uint64_t>
        state;  // the fingerprint's upper half, its second's first tick (24 bits), the far count
    SharedWord<uint64_t> numbers;
  };

  static uint32_t get_tick(uint64_t now_ns) { return now_ns / (kSecondNs / kTicksPerSecond) & kTickMask; }
  // Starts a tick early, because another thread's clock reading may be behind.
  static uint64_t make_state(uint64_t fingerprint, uint64_t now_ns, uint32_t far_count) {
    return fingerprint >> 32 << 32 | ((get_tick(now_ns) - 1) & kTickMask) << 8 | far_count;
  }
  static bool has_tag(uint64_t state, uint64_t fingerprint) { return (state ^ fingerprint) >> 32 == 0; }
  static uint32_t get_age(uint64_t state, uint64_t now_ns) {
    return (get_tick(now_ns) - (state >> 8)) & kTickMask;
  }
  static uint32_t get_far_count(uint64_t state) { return state & 0xff; }
  static uint64_t get_distance(uint32_t left, uint32_t right) {
    return std::abs(int64_t{static_cast<int32_t>(left - right)});
  }
  static void store_numbers(Slot& slot, Numbers numbers) {
    slot.numbers.store(uint64_t{numbers.sequence} << 32 | numbers.acknowledgement);
  }

  Slot& get_slot(uint64_t fingerprint) { return slots_[fingerprint % kSlotCount]; }

  Slot slots_[kSlotCount]{};
};

}  // namespace syntick
