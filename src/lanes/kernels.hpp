// The entry points that each vector instruction set provides.
#pragma once

#include "cookie/keys.hpp"
#include "filter/outcome.hpp"
#include "packet/segment.hpp"

namespace syntick {

// The space for one reply: two whole vector stores. A reply has at most 80 bytes.
inline constexpr uint32_t kMaxReplySize = 128;
// Vector loads ignore a packet's size: this many bytes must be readable from the start of every packet.
inline constexpr uint32_t kPacketReadSize = 128;
// Lanes decide unfragmented TCP packets of one address family that go to a service and have a minimal IP
// header. All other packets get this outcome, for the general parser to replace.
inline constexpr Outcome kUndecided = Outcome::kOtherTraffic;
inline constexpr uint32_t kMaxChunkSize = 64;

// The output arrays are indexed like `packets`, and are written up to the next multiple of kMaxChunkSize.
struct LaneJob {
  const PacketView* packets;
  uint32_t count;
  const ServiceSet* services;
  const SlotKey* key;  // nullptr: SYNs are shed
  uint8_t (*replies)[kMaxReplySize];
  uint8_t* reply_sizes;
  Outcome* outcomes;
  uint16_t* other_indexes;  // receives those of the packets that are neither answered nor shed
};

// The first offset in [first_offset, last_offset] at which the cookie's 27 zero bits check, or a larger
// value.
using OffsetSearch = int32_t(const SipKey& key, const Segment& segment, int32_t first_offset,
                             int32_t last_offset);

struct LaneKernels {
  // Both return the number of `other_indexes`.
  uint32_t (*process_ipv4)(const LaneJob& job);
  uint32_t (*process_ipv6)(const LaneJob& job);
  OffsetSearch* find_offset;
};

extern const LaneKernels kAvx2Kernels;
extern const LaneKernels kAvx512Kernels;

}  // namespace syntick
