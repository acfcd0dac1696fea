// What the CPUs tell each other about a handshake: one record of flags, found by its flow and its cookie.
#pragma once

#include "server/bpf/packet/context.hpp"

namespace syntick::server {

enum HandshakeFlag : uint32_t {
  // The OpeningMethod of the last attempt to open its connection, unless that was kPlain.
  kOpenedUntracked = 1 << 0,
  kOpenedTracked = 1 << 1,
  kOpeningRefused = 1 << 2,  // an attempt has failed in netfilter
  // An RST in answer to an attempt may be due to its method, so the client must not get it.
  kHidesReset = 1 << 3,
  // Its conntrack entry has seen the SYN-ACK, so that entry does not show that a connection exists.
  kAwaitsOpening = 1 << 4,
  // A client's RST finds no connection if its completion is on another CPU, or is held by the process. It
  // sets
  // this before its lookup, so either that finds the socket, or the confirming copy finds the flag.
  kAborted = 1 << 5,
  // By the process, so `detach` must not take the completion for a cookie that has just arrived.
  kResubmitted = 1 << 6,
  // An RST has removed the half-open socket of its own SYN, whose SYN-ACK conntrack may have seen.
  kHalfOpenRemoved = 1 << 7,
  kSynUntracked = 1 << 8,    // the rules have accepted its SYN without a conntrack entry
  kAvoidsLoopback = 1 << 9,  // conntrack has missed its segments there
};

// Direct-mapped. An entry has 40 bits of fingerprint, and a mask of HandshakeFlag.
struct HandshakeRecords {
  static constexpr uint64_t kFlagMask = (1 << 24) - 1;

  uint64_t entries[1 << 16];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, HandshakeRecords, 1> handshake_flags{};
SYNTICK_BPF_PERSISTENT(handshake_flags);

// Clears and then sets flags of the handshake that `acknowledgement` completes, and returns its previous
// ones. Setting a flag is a full memory barrier.
SYNTICK_BPF_FUNCTION uint32_t update_flow_flags(const bpf::Words<Flow>* flow, uint32_t acknowledgement,
                                                uint32_t set_mask, uint32_t clear_mask) {
  constexpr uint32_t kMaxAttemptCount = 8;
  constexpr uint64_t kFlagMask = HandshakeRecords::kFlagMask;
  const SharedState& state = get_singleton(admission_state);
  HandshakeRecords& records = get_singleton(handshake_flags);
  if (flow == nullptr) return 0;
  const uint64_t hash = hash_flow(state.hash_key, bpf::get_value(flow), acknowledgement);
  uint64_t& slot = records.entries[make_opaque(hash) & UINT16_MAX];
  uint32_t flags = 0;
  for (uint32_t count = 0; count < kMaxAttemptCount; ++count) {
    const uint64_t entry = *static_cast<volatile uint64_t*>(&slot);
    flags = (entry ^ hash) <= kFlagMask ? entry & kFlagMask : 0;
    if (set_mask == 0 && (flags & clear_mask) == 0) break;
    if (__sync_bool_compare_and_swap(&slot, entry, (hash & ~kFlagMask) | (flags & ~clear_mask) | set_mask))
      break;
  }
  return flags;
}

// The same for the current packet's handshake.
SYNTICK_BPF_FUNCTION uint32_t update_handshake_flags(uint32_t set_mask, uint32_t clear_mask = 0) {
  const Segment& segment = get_singleton(scratch_map).segment;
  return update_flow_flags(bpf::get_words(segment.flow), segment.acknowledgement, set_mask, clear_mask);
}

SYNTICK_INLINE uint32_t get_handshake_flags() { return update_handshake_flags(0); }

SYNTICK_INLINE bool has_handshake_flag(HandshakeFlag flag) { return (get_handshake_flags() & flag) != 0; }

}  // namespace syntick::server
