// Recognizes the completions that were in flight at an emergency rotation. They open no connection.
#pragma once

#include "admission/key_history.hpp"
#include "server/bpf/completion/cookies.hpp"

namespace syntick::server {

// Only the process writes it.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, KeyHistories, 1, BPF_F_MMAPABLE> key_histories{};
SYNTICK_BPF_PERSISTENT(key_histories);

// Takes no SlotKey, because the kernel refuses the BTF of a type with an operator.
SYNTICK_BPF_FUNCTION int has_cookie_of(uint32_t history_version, uint32_t is_live, uint64_t index) {
  Scratch& scratch = get_singleton(scratch_map);
  const KeyHistories& histories = get_singleton(key_histories);
  const KeyHistory& history = histories.histories[history_version & 1];
  index = make_opaque(index % KeyHistory::kCapacity);  // the verifier needs the bound for either array
  const SlotKey* key = is_live != 0 ? &history.live_keys.keys[index] : &history.former_keys[index].key;
  return decode_cookie(hash_flow(key->hash_key, scratch.public_flow, scratch.segment.sequence - 1),
                       key->server, get_public_segment(scratch), scratch.handshake);
}

// For a segment that no live key has validated. It hashes only briefly after a
// revocation, because every forged ACK pays for that.
SYNTICK_BPF_FUNCTION int has_revoked_cookie(uint32_t has_process) {
  const KeyHistories& histories = get_singleton(key_histories);
  const Scratch& scratch = get_singleton(scratch_map);
  const uint32_t version = histories.version & 1;
  const KeyHistory& history = histories.histories[version];
  // The process records a change of the keys after the program has seen it.
  const bool is_outdated =
      has_process != 0 && history.live_keys.keys[0].hash_key != scratch.epoch.keys.keys[0].hash_key;
  const uint32_t key_count = is_outdated ? history.live_keys.count : history.former_key_count;
  // The newest former keys may be the new secret's, whose slots have expired since.
  for (uint32_t index = 0; index < 2 * kMaxLiveKeys && index < key_count; ++index) {
    const uint64_t former_index = make_opaque<uint64_t>(key_count - 1 - index) % KeyHistory::kCapacity;
    const FormerKey& former = history.former_keys[former_index];
    if (!is_outdated && (!former.is_revoked || scratch.now_ms - former.end_ms > KeyHistory::kRetentionMs))
      continue;
    if (has_cookie_of(version, is_outdated, is_outdated ? index : former_index)) return true;
  }
  return false;
}

}  // namespace syntick::server
