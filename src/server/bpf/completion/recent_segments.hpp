// Spares short connections and bulk transfers most of their socket lookups.
#pragma once

#include "server/bpf/packet/backlog.hpp"

namespace syntick::server {

// A segment that was found to belong to a connection.
struct RecentSegment {
  uint32_t flow_hash;
  uint32_t sequence;
  uint32_t acknowledgement;
  uint32_t jiffies;
};

struct RecentSegments {
  RecentSegment entries[1024];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, RecentSegments, 1> recent_segments{};

SYNTICK_INLINE RecentSegment* find_recent_segment(const Flow& flow) {
  RecentSegments* table = find_value(recent_segments, 0);
  return table == nullptr ? nullptr : &table->entries[hash_client(flow) >> 22];
}

SYNTICK_INLINE void record_recent_segment(const Segment& segment) {
  if (RecentSegment* recent = find_recent_segment(segment.flow)) {
    *recent = {hash_client(segment.flow), segment.sequence, segment.acknowledgement,
               call_helper<BPF_FUNC_jiffies64, uint32_t>()};
  }
}

// A new connection on the tuple has other numbers in both directions. If the connection has ended since its
// lookup, Linux's reset is the right answer.
SYNTICK_INLINE bool follows_recent_segment(const Segment& segment) {
  constexpr uint32_t kMaxAdvance = 1 << 16;
  constexpr uint32_t kMaxAgeJiffies = 16;
  if ((segment.flags & (kSyn | kRst)) != 0) return false;
  const RecentSegment* recent = find_recent_segment(segment.flow);
  return recent != nullptr && recent->flow_hash == hash_client(segment.flow) &&
         segment.sequence - recent->sequence < kMaxAdvance &&
         segment.acknowledgement - recent->acknowledgement < kMaxAdvance &&
         call_helper<BPF_FUNC_jiffies64, uint32_t>() - recent->jiffies <= kMaxAgeJiffies;
}

}  // namespace syntick::server
