// Keeps Linux from resetting a client whose completion has lost its request socket to NAT (tracking.hpp),
// because the rules changed after the steering program had passed it. The completion is then tried again.
#pragma once

#include "server/bpf/packet/context.hpp"

namespace syntick::server {

// The completions of one handshake that have gone to Linux, and whose connection is not yet confirmed.
struct Opening {
  uint32_t acknowledgement;
  uint32_t packet_count;
};
// Direct-mapped.
struct Openings {
  Opening entries[1 << 16];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, Openings, 1> openings{};

// Replaces the handshake's packet count by `update(count)`. Returns the old one.
SYNTICK_INLINE uint32_t update_opening(uint16_t client_port, uint32_t acknowledgement, auto update) {
  Openings* table = find_value(openings, 0);
  if (table == nullptr) return 0;
  Opening& entry = table->entries[make_opaque<uint64_t>(acknowledgement ^ client_port) & UINT16_MAX];
  const uint32_t count = entry.acknowledgement == acknowledgement ? entry.packet_count : 0;
  if (const uint32_t new_count = update(count); new_count != count) entry = {acknowledgement, new_count};
  return count;
}

SYNTICK_INLINE void begin_opening(const Segment& completion) {
  update_opening(completion.flow.source_port, completion.acknowledgement,
                 [](uint32_t count) { return count + 1; });
}

// False without an earlier begin_opening().
SYNTICK_INLINE bool end_opening(const Segment& completion) {
  return update_opening(completion.flow.source_port, completion.acknowledgement,
                        [](uint32_t) { return 0U; }) != 0;
}

// True for one RST after each begin_opening().
SYNTICK_INLINE bool take_opening_reset(uint16_t client_port, uint32_t sequence) {
  return update_opening(client_port, sequence, [](uint32_t count) { return count == 0 ? 0 : count - 1; }) !=
         0;
}

}  // namespace syntick::server
