// The handshakes that Linux answers, and whose SYN-ACKs the egress program rewrites to carry the cookie. A
// filter or another server thus agrees on their sequence number (journal/one-sequence-number.md).
//
// Losing an entry is harmless: Linux's own number fits its half-open socket, and the cookie validates alone.
#pragma once

#include "server/bpf/packet/context.hpp"
#include "server/bpf/packet/rewritten_syns.hpp"

namespace syntick::server {

SYNTICK_BPF_PERSISTENT(rewritten_syns);

// An entry under construction, for which the stack has no room.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, RewrittenHandshake, 1> new_rewrite{};

// Until this time, Linux's SYN-ACKs keep their own numbers.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, int64_t, 1> rewrite_pause_end_ms{};

// The entry whose cookie `segment` completes, or null.
SYNTICK_INLINE RewrittenHandshake* find_rewritten_handshake(const Segment& segment) {
  RewrittenHandshake* entry = find_value(rewritten_syns, segment.flow);
  return entry != nullptr && entry->state != RewriteState::kPrepared &&
                 entry->get_sequence() == segment.sequence &&
                 entry->get_acknowledgement() == segment.acknowledgement
             ? entry
             : nullptr;
}

SYNTICK_INLINE void erase_rewritten_handshake(const Flow& flow) {
  call_helper<BPF_FUNC_map_delete_elem>(&rewritten_syns, &flow);
}

// Returns the result of `use_segment()`, for which `segment` has the numbers of the completion of `entry`.
SYNTICK_INLINE auto with_completion_numbers(Segment& segment, const RewrittenHandshake& entry,
                                            auto use_segment) {
  const uint32_t sequence = segment.sequence;
  const uint32_t acknowledgement = segment.acknowledgement;
  segment.sequence = entry.get_sequence();
  segment.acknowledgement = entry.get_acknowledgement();
  const auto result = use_segment();
  segment.sequence = sequence;
  segment.acknowledgement = acknowledgement;
  return result;
}

}  // namespace syntick::server
