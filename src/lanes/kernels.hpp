// The entry points that each vector instruction set provides.
#pragma once

#include "cookie/keys.hpp"
#include "packet/segment.hpp"

namespace syntick {

inline constexpr uint32_t kMaxReplySize = 80;
// Vector loads ignore a packet's size: this many bytes must be readable from the start of every packet.
inline constexpr uint32_t kPacketReadSize = 128;
// An index list must have room for this many entries past its end.
inline constexpr uint32_t kIndexListSlack = 64;

// The packets of one address family in a batch.
struct LaneJob {
  const PacketView* packets;
  uint32_t* indexes;  // in `packets`
  uint32_t count;
  const ServiceSet* services;
  const SlotKey* key;                 // nullptr: recognize SYNs, but write no reply
  uint8_t (*replies)[kMaxReplySize];  // indexed like `packets`
  uint8_t* reply_sizes;
  // Lanes handle well-formed SYNs for a service that have no IP options and no payload. The bits of all other
  // packets are set here, for the general parser.
  uint64_t* unhandled_bits;
};

// The first offset in [first_offset, last_offset] at which the cookie's 27 zero bits check, or a larger
// value.
using OffsetSearch = int32_t(const SipKey& key, const Segment& segment, int32_t first_offset,
                             int32_t last_offset);

struct LaneKernels {
  void (*answer_ipv4)(const LaneJob& job);
  void (*answer_ipv6)(const LaneJob& job);
  OffsetSearch* find_offset;
};

extern const LaneKernels kAvx2Kernels;
extern const LaneKernels kAvx512Kernels;

}  // namespace syntick
