// What a daemon counts for each service, so that its node can name floods. Freestanding: also compiled to
// BPF.
#pragma once

#include "packet/segment.hpp"
#include "packet/service_set.hpp"

namespace syntick {

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wshadow"  // GCC takes these scoped names to hide the TCP flags
enum class TrafficKind : uint8_t {
  kSyn,        // every SYN, whether it is answered, passed or shed
  kAck,        // segments that belong to no connection or cookie, as far as the node can tell
  kRst,        // RSTs, except those that the node knows to belong to a connection
  kSynAck,     // SYN-ACKs
  kOtherPort,  // SYNs for another port of a service's address, counted at ServiceMatch::index
  kHandshake,  // no flood: completed handshakes, and SYNs that a filter on standby leaves to the servers
};
#pragma GCC diagnostic pop
inline constexpr uint32_t kFloodKindCount = static_cast<uint32_t>(TrafficKind::kHandshake);
inline constexpr uint32_t kTrafficKindCount = kFloodKindCount + 1;
inline constexpr const char* kTrafficKindNames[kTrafficKindCount] = {"syn",     "ack",        "rst",
                                                                     "syn_ack", "other_port", "handshake"};

// The kind of a segment for a service, if it turns out to belong to no connection.
SYNTICK_INLINE TrafficKind get_traffic_kind(uint32_t tcp_flags) {
  if ((tcp_flags & kRst) != 0) return TrafficKind::kRst;
  if ((tcp_flags & kSyn) == 0) return TrafficKind::kAck;
  return (tcp_flags & kAck) == 0 ? TrafficKind::kSyn : TrafficKind::kSynAck;
}

// Cumulative counts. `Count` is uint64_t, or Counter where one thread writes and another reads.
template <class Count>
struct BasicTrafficCounts {
  Count counts[kMaxServices][kTrafficKindCount];

  SYNTICK_INLINE Count& get_count(uint8_t service_index, TrafficKind kind) {
    return counts[service_index][static_cast<uint32_t>(kind)];
  }
};
using TrafficCounts = BasicTrafficCounts<uint64_t>;

}  // namespace syntick
