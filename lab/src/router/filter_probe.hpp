// Checks that a filter forwards, by sending it a packet that it passes back.
#pragma once

#include <algorithm>
#include <array>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "packet/segment.hpp"

namespace syntick::lab {

// Short, so that some probes of each timeout get through a filter whose queue overflows.
inline constexpr int64_t kProbeIntervalNs = 2 * kNanosecondsPerMillisecond;

// A bare IPv4 header from 192.0.2.254 to itself, with the experimental protocol number 253 (RFC 3692).
inline constexpr std::array<uint8_t, 20> kProbePacket = {0x45, 0,    0,   20, 0, 0,   0x40, 0, 64, 253,
                                                         0xb3, 0xf0, 192, 0,  2, 254, 192,  0, 2,  254};

inline bool is_filter_probe(PacketView packet) {
  return std::equal(kProbePacket.begin(), kProbePacket.end(), packet.data, packet.data + packet.size);
}

enum class FilterHealth : uint8_t { kAlive, kSilent, kPortClosed };

class FilterProbe {
 public:
  FilterProbe(const Address& local_address, const Endpoint& filter, int64_t timeout_ns);

  // Call about every kProbeIntervalNs. `has_forwarded` says that the filter returned traffic since the last
  // call, which counts like an answer: overload alone must not eject a filter.
  FilterHealth check_health(int64_t monotonic_ns, bool has_forwarded, bool is_partitioned);

 private:
  FileDescriptor socket_;  // connected, so that it reports ICMP port unreachable
  int64_t timeout_ns_;
  int64_t silence_ns_ = 0;
  int64_t last_check_ns_ = 0;
};

}  // namespace syntick::lab
