#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "packet/bytes.hpp"

namespace syntick::lab {

// Where a packet goes when its delay ends.
enum class Route : uint8_t { kToRouter, kToOtherServerRouter, kToOldSecretFilter, kToClient };

struct DelayedPacket {
  Route route;
  PacketView packet;
};

// Holds packets for the emulated path delay. Packets that are due in the same tick keep their order.
class DelayQueue {
 public:
  static constexpr int64_t kTickNs = 1 << 17;

  explicit DelayQueue(int64_t now_ns) : first_tick_(now_ns / kTickNs) {}

  // Copies `packet`.
  void push_packet(int64_t due_ns, Route route, PacketView packet);

  // The packets of the earliest tick that is due by `now_ns` and has any, or none. They are valid until the
  // next call of this function.
  std::span<const DelayedPacket> pop_due_packets(int64_t now_ns);

  // A time up to `limit_ns` before which no packet is due.
  int64_t get_next_due_ns(int64_t limit_ns) const;

 private:
  // Packets back to back, each after a word with its size and route.
  using Bucket = std::vector<uint8_t>;

  std::deque<Bucket> buckets_;  // one per tick, from first_tick_ on
  std::vector<Bucket> spare_buckets_;
  int64_t first_tick_;
  Bucket popped_bucket_;
  std::vector<DelayedPacket> popped_packets_;
};

}  // namespace syntick::lab
