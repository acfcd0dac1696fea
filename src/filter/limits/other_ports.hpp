// Limits the TCP packets for a service's address that are for no service (journal/other-ports.md).
#pragma once

#include <bitset>

#include "responder/keyed_hash.hpp"
#include "responder/responder.hpp"
#include "responder/token_bucket.hpp"

namespace syntick {

inline constexpr uint32_t kPortCount = 1 << 16;
using PortSet = std::bitset<kPortCount>;

// A packet's class tells whether it has the SYN flag, and whether its flow has been seen before. Each class
// is guaranteed an equal part of the rate, so a flood takes nothing from the other classes.
inline constexpr uint32_t kPortClassCount = 4;

// Plain data of 128 MiB that starts as zeros, apart from `hash`, and that all workers share.
struct OtherPortState {
  static constexpr uint32_t kFlowGroupCount = 1 << 23;

  // Fingerprints. A flood of new flows overwrites only `seen`, in which one entry has to last until the
  // flow's retransmission.
  struct alignas(16) FlowGroup {
    SharedWord<uint16_t> seen[7];
    SharedWord<uint16_t> passed;
  };

  KeyedHash hash;
  alignas(64) TokenBucket total_budget;
  TokenBucket class_budgets[kPortClassCount];
  alignas(64) FlowGroup flows[kFlowGroupCount];
};

struct OtherPortSettings {
  uint64_t rate = 0;  // packets per second
  PortSet unlimited_ports;
};

// One worker's part.
class OtherPortLimiter {
 public:
  // Turns the kOtherTraffic packets beyond the rate into kOtherPortLimited.
  void limit_packets(std::span<const PacketView> packets, const ServiceSet& services,
                     const OtherPortSettings& settings, OtherPortState& state, uint64_t now_ns,
                     BatchResult& result);

 private:
  static constexpr uint32_t kPeriodNsShift = 27;  // 134 ms

  // Within a class, the ports with the fewest packets in this period come first.
  uint16_t packet_counts_[kPortClassCount][kPortCount];
  uint64_t period_ = ~uint64_t{0};  // `packet_counts_` is cleared at its first use
};

}  // namespace syntick
