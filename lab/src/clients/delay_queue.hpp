#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "packet/bytes.hpp"

namespace syntick::lab {

// Where a packet goes when its delay ends.
enum class Route : uint8_t { kToRouter, kToOtherServerRouter, kToOldSecretFilter, kToClient };

// Holds packets for the emulated path delay. Packets that are due in the same tick keep their order.
class DelayQueue {
 public:
  static constexpr int64_t kTickNs = 1 << 18;

  explicit DelayQueue(int64_t now_ns) : first_tick_(now_ns / kTickNs) {}

  // Copies `packet`.
  void push_packet(int64_t due_ns, Route route, PacketView packet);

  // Calls `release(route, packet)` for the packets due by `now_ns`. It may push packets.
  template <class Release>
  void release_due_packets(int64_t now_ns, Release&& release) {
    while (first_tick_ * kTickNs <= now_ns) {
      Bucket bucket = take_first_bucket();
      for (size_t offset = 0; offset < bucket.size();) {
        const auto header = load_raw<uint32_t>(&bucket[offset]);
        const PacketView packet{&bucket[offset + sizeof(header)], header >> kRouteBitCount};
        release(static_cast<Route>(header & 0xff), packet);
        offset += sizeof(header) + packet.size;
      }
      recycle_bucket(std::move(bucket));
    }
  }

  // A time up to `limit_ns` before which no packet is due.
  int64_t get_next_due_ns(int64_t limit_ns) const;

 private:
  // Packets back to back, each after a word with its size and route.
  using Bucket = std::vector<uint8_t>;
  static constexpr uint32_t kRouteBitCount = 8;

  Bucket take_first_bucket();
  void recycle_bucket(Bucket bucket);

  std::deque<Bucket> buckets_;  // one per tick, from first_tick_ on
  std::vector<Bucket> spare_buckets_;
  int64_t first_tick_;
};

}  // namespace syntick::lab
