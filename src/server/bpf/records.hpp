// What all CPUs remember about completions.
#pragma once

#include "server/bpf/context.hpp"

namespace syntick::server {

// The replay set also holds the completions whose result is unknown, under a number that no cookie has.
enum Record : uint32_t { kOpened, kAttempted };

SYNTICK_INLINE Segment get_replay_key(const Scratch& scratch, uint32_t record) {
  return {scratch.segment.flow, scratch.segment.sequence, scratch.segment.acknowledgement + record};
}

SYNTICK_BPF_FUNCTION int is_recorded_completion(uint32_t record) {
  const Context context;
  return context && context.state->get_replay_set().contains(get_replay_key(*context.scratch, record));
}

// False if it was recorded already.
SYNTICK_BPF_FUNCTION int record_completion(uint32_t record) {
  const Context context;
  return context && context.state->get_replay_set().insert(get_replay_key(*context.scratch, record));
}

// Tells other CPUs about the current packet's handshake. Returns whether it had `mark` already, and sets that
// if `should_set`, with a full memory barrier.
SYNTICK_BPF_FUNCTION int test_handshake_mark(uint32_t mark, int should_set) {
  const Context context;
  if (!context) return false;
  const Segment& segment = context.scratch->segment;
  const uint64_t hash = hash_flow(context.state->hash_key, segment.flow, segment.acknowledgement + mark);
  uint32_t& entry = context.state->handshake_marks[static_cast<uint16_t>(hash)];
  const auto fingerprint = static_cast<uint32_t>(hash >> 32);
  return (should_set ? __sync_lock_test_and_set(&entry, fingerprint) : entry) == fingerprint;
}

// A client's RST finds no connection if its completion is on another CPU, or is held by the process. It sets
// this mark before its lookup, so either that finds the socket, or the confirming copy finds the mark.
inline constexpr uint32_t kAbortMark = 0;

}  // namespace syntick::server
