// The entry points that each vector instruction set provides.
#pragma once

#include "cookie/keys.hpp"
#include "packet/segment.hpp"
#include "packet/service_set.hpp"
#include "responder/lanes/prefetch_queue.hpp"
#include "responder/outcome.hpp"

namespace syntick {

// The space for one reply: two whole vector stores. A reply has at most 80 bytes.
inline constexpr uint32_t kMaxReplySize = 128;
// Vector loads ignore a packet's size: this many bytes must be readable from the start of every packet.
inline constexpr uint32_t kPacketReadSize = 128;
// Lanes decide unfragmented TCP packets of one address family that go to a service's address and have a
// minimal IP header. All other packets get this outcome, for the general parser to replace.
inline constexpr Outcome kUndecided = Outcome::kFragment;
inline constexpr uint32_t kMaxChunkSize = 64;
// Added to the size of a reply that has overwritten its SYN.
inline constexpr uint8_t kInPlaceFlag = 0x80;

struct KeyedHash;
struct KnownSynTags;

struct KnownSynLookup {
  const KeyedHash* hash = nullptr;
  const KnownSynTags* tags = nullptr;  // nullptr: `known_flags` is not written
};

// The output arrays are indexed like `packets`, and are written up to the next multiple of kMaxChunkSize.
struct LaneJob {
  const PacketView* packets;
  uint32_t count;
  const ServiceSet* services;
  const SlotKey* key;  // nullptr: SYNs are shed
  uint8_t (*replies)[kMaxReplySize];
  uint8_t* reply_sizes;
  Outcome* outcomes;
  uint8_t* service_indexes;
  uint8_t* tcp_flags;
  uint8_t* probe_flags;
  uint8_t* known_flags;
  KnownSynLookup known_syns{};
  PrefetchQueue* prefetch_queue = nullptr;  // nullptr: the packets lie back to back
  // Replies may overwrite their SYNs, except probes and those that may be known. Needs `known_syns`.
  bool is_in_place = false;
};

struct FamilyKernels {
  void (*process_packets)(const LaneJob& job);
  // Moves the `indexes` of the segments in which a live key's 27 zero bits check to the front, and returns
  // their number. Those segments have minimal IP headers.
  uint32_t (*keep_tag_matches)(const LiveKeys& keys, const PacketView* packets, uint16_t* indexes,
                               uint32_t count);
  // The first offset in [first_offset, last_offset] at which the 27 zero bits check, or a larger value.
  int32_t (*find_offset)(const SipKey& key, const Segment& segment, int32_t first_offset,
                         int32_t last_offset);
};

struct ScreeningJob;

struct LaneKernels {
  FamilyKernels ipv4;
  FamilyKernels ipv6;
  void (*screen_packets)(const ScreeningJob& job);

  const FamilyKernels& get_family(bool is_ipv4) const { return is_ipv4 ? ipv4 : ipv6; }
};

extern const LaneKernels kAvx2Kernels;
extern const LaneKernels kAvx512Kernels;

}  // namespace syntick
