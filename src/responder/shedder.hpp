// Decides which share of its SYNs a worker or a CPU has the time to answer. Has no clock or socket: the
// caller supplies both readings. Freestanding: also compiled to BPF.
#pragma once

#include "packet/lanes.hpp"

namespace syntick {

// Shares are fractions of this.
inline constexpr uint32_t kFullShare = 1 << 16;

// `part` / `whole`, at most kFullShare.
SYNTICK_INLINE uint64_t divide_share(uint64_t part, uint64_t whole) {
  return part >= whole ? kFullShare : part * kFullShare / whole;
}

// A share that rises from 0 at `start` to kFullShare at `end`.
struct Ramp {
  uint64_t start;
  uint64_t end;

  SYNTICK_INLINE uint64_t get_share(uint64_t value) const {
    return divide_share(get_max(value, start) - start, end - start);
  }
};

// The state of a receive queue.
struct QueueState {
  int64_t delay_ns = 0;         // how long the packets in hand were queued; not negative
  uint32_t overflow_count = 0;  // drops that the kernel reported since the last reading
  uint32_t fill_share = 0;      // of the queue's capacity
  bool is_drained = true;       // nothing is queued behind the packets in hand
  bool is_small = false;        // so little is queued that any delay comes from a pause of the worker
};

// Call update_load() once per receive call, and get_reply_budget() for each batch. All zeros is the initial
// state.
class Shedder {
 public:
  SYNTICK_INLINE void update_load(int64_t monotonic_ns, const QueueState& queue) {
    // A burst or a scheduling delay leaves a queue that drains by itself, and shedding it would cost players
    // a 1 s retransmission. Only a queue that stays long means overload, and is then held short.
    constexpr Ramp kBurstDelayNs{50'000'000, 100'000'000};
    constexpr Ramp kStandingDelayNs{2'000'000, 6'000'000};
    constexpr int64_t kStandingDurationNs = 100'000'000;
    // A small buffer fills before either delay is reached. Linux overstates the share by up to a quarter.
    constexpr Ramp kFillShare{kFullShare * 55 / 100, kFullShare * 80 / 100};
    // On these ramps even the last replies, which go to proven sources, give way to the sessions.
    constexpr Ramp kCriticalDelayNs{200'000'000, 400'000'000};
    constexpr Ramp kCriticalFillShare{kFullShare * 85 / 100, kFullShare * 95 / 100};
    constexpr int64_t kBacklogDelayNs = 1'000'000;

    const bool is_short = queue.is_drained || queue.delay_ns < kBacklogDelayNs;
    if (is_short) last_short_queue_ns_ = monotonic_ns;
    if (queue.overflow_count != 0) {
      // The kernel drops blindly, so the completion of any cookie issued now could be lost.
      shed_share_ = kFullShare;
    } else if (queue.is_drained) {
      shed_share_ = 0;
    } else {
      const auto delay_ns = static_cast<uint64_t>(queue.is_small ? 0 : queue.delay_ns);
      const bool is_standing = monotonic_ns - last_short_queue_ns_ > kStandingDurationNs;
      const uint64_t share =
          get_max(is_standing ? kStandingDelayNs.get_share(delay_ns) : kBurstDelayNs.get_share(delay_ns),
                  kFillShare.get_share(queue.fill_share));
      const uint64_t critical_share =
          get_max(kCriticalDelayNs.get_share(delay_ns), kCriticalFillShare.get_share(queue.fill_share));
      const uint64_t min_reply_share = get_min_reply_share() * (kFullShare - critical_share) / kFullShare;
      shed_share_ = static_cast<uint32_t>(get_min(share, kFullShare - min_reply_share));
    }
    is_backlogged_ = !is_short || is_overloaded();
  }

  // Replaces update_load() for a caller that cannot measure its queue.
  SYNTICK_INLINE void set_shed_share(uint64_t share) {
    shed_share_ = static_cast<uint32_t>(get_min(share, kFullShare - get_min_reply_share()));
  }

  // Optional. Lets a long queue leave one reply for every kMaxPacketsPerReply packets: fewer would lock
  // the players out, as in an ACK flood, and save next to nothing.
  SYNTICK_INLINE void count_packets(uint32_t packet_count, uint32_t syn_count) {
    const uint32_t decay_shift = packet_count_ > kMixPacketCount ? 1 : 0;
    packet_count_ = (packet_count_ >> decay_shift) + packet_count;
    syn_count_ = (syn_count_ >> decay_shift) + syn_count;
  }

  SYNTICK_INLINE uint32_t get_reply_share() const { return kFullShare - shed_share_; }
  SYNTICK_INLINE uint32_t get_reply_budget(uint32_t packet_count) const {
    return static_cast<uint32_t>((uint64_t{get_reply_share()} * packet_count + kFullShare - 1) / kFullShare);
  }

  SYNTICK_INLINE bool is_overloaded() const { return shed_share_ != 0; }
  // True well before is_overloaded(): the time to skip optional work.
  SYNTICK_INLINE bool is_backlogged() const { return is_backlogged_; }

  static constexpr uint32_t kMaxPacketsPerReply = 16;

 private:
  static constexpr uint32_t kMixPacketCount = 1 << 15;

  SYNTICK_INLINE uint64_t get_min_reply_share() const {
    return divide_share(packet_count_ / kMaxPacketsPerReply, syn_count_ + 1);
  }

  int64_t last_short_queue_ns_ = 0;
  uint32_t shed_share_ = 0;
  uint32_t packet_count_ = 0;  // of the recent traffic
  uint32_t syn_count_ = 0;     // likewise
  bool is_backlogged_ = false;
};

}  // namespace syntick
