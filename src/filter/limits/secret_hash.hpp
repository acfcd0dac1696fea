// A 64-bit hash for table indexes and fingerprints, which no attacker sees.
#pragma once

#include "responder/keyed_hash.hpp"

namespace syntick {

SYNTICK_INLINE uint64_t hash_secretly(const KeyedHash& hash, uint64_t first, uint64_t second = 0) {
  const auto multiply_and_fold = [](uint64_t left, uint64_t right) {
    __extension__ const auto product = static_cast<unsigned __int128>(left) * right;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  };
  return multiply_and_fold(multiply_and_fold(first ^ hash.keys[0], hash.keys[1]) ^ second, hash.keys[2]);
}

}  // namespace syntick
