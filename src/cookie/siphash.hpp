// SipHash-2-4 for messages of whole 64-bit words. `Word` is uint64_t or a vector of them.
// Freestanding: also compiled to BPF.
#pragma once

#include "packet/lanes.hpp"

namespace syntick {

struct SipKey {
  uint64_t low;   // key bytes 0 to 7, little-endian
  uint64_t high;  // key bytes 8 to 15

  bool operator==(const SipKey&) const = default;
};

template <int kBits>
SYNTICK_INLINE uint64_t rotate_left(uint64_t word) {
  return word << kBits | word >> (64 - kBits);
}

// Calls step(index) for each index below kCount. Vector code keeps its longer loops, because unrolled it
// overflows the CPU's cache of decoded instructions.
template <class Word, int kCount, class Step>
SYNTICK_INLINE void repeat_step(const Step& step) {
  if constexpr (sizeof(Word) > sizeof(uint64_t) && kCount > 2) {
#pragma GCC unroll 1
    for (int index = 0; index < kCount; ++index) step(index);
  } else {
    SYNTICK_UNROLL
    for (int index = 0; index < kCount; ++index) step(index);
  }
}

template <class Word>
class SipHasher {
 public:
  SYNTICK_INLINE explicit SipHasher(const SipKey& key)
      : v0_(key.low ^ 0x736f6d6570736575U),
        v1_(key.high ^ 0x646f72616e646f6dU),
        v2_(key.low ^ 0x6c7967656e657261U),
        v3_(key.high ^ 0x7465646279746573U) {}

  SYNTICK_INLINE void add_word(const Word& word) {
    v3_ = v3_ ^ word;
    run_round();
    run_round();
    v0_ = v0_ ^ word;
  }

  SYNTICK_INLINE Word finish_hash(uint64_t message_size) {
    add_word(Word(message_size << 56));
    v2_ = v2_ ^ Word(uint64_t{0xff});
    repeat_step<Word, 4>([&](int) __attribute__((always_inline)) { run_round(); });
    return v0_ ^ v1_ ^ v2_ ^ v3_;
  }

 private:
  SYNTICK_INLINE void run_round() {
    v0_ = v0_ + v1_;
    v2_ = v2_ + v3_;
    v1_ = rotate_left<13>(v1_) ^ v0_;
    v3_ = rotate_left<16>(v3_) ^ v2_;
    v0_ = rotate_left<32>(v0_) + v3_;
    v2_ = v2_ + v1_;
    v1_ = rotate_left<17>(v1_) ^ v2_;
    v3_ = rotate_left<21>(v3_) ^ v0_;
    v2_ = rotate_left<32>(v2_);
  }

  Word v0_, v1_, v2_, v3_;
};

}  // namespace syntick
