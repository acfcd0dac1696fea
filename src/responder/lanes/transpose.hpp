// Moves data between packets, word lanes and byte lanes.
#pragma once

#include "packet/lanes.hpp"
#include "responder/lanes/kernels.hpp"

namespace syntick {

// Transposes 4 x 4 words in each 128-bit block. It is its own inverse.
template <class Lanes>
SYNTICK_INLINE void transpose_words(typename Lanes::Word* words) {
  const auto first = Lanes::interleave_low(words[0], words[1]);
  const auto second = Lanes::interleave_high(words[0], words[1]);
  const auto third = Lanes::interleave_low(words[2], words[3]);
  const auto fourth = Lanes::interleave_high(words[2], words[3]);
  words[0] = Lanes::interleave_low_wide(first, third);
  words[1] = Lanes::interleave_high_wide(first, third);
  words[2] = Lanes::interleave_low_wide(second, fourth);
  words[3] = Lanes::interleave_high_wide(second, fourth);
}

// Loads words [first, first + 16) of each lane's packet. The compiler omits the work for unused words.
template <class Lanes>
SYNTICK_INLINE void load_words(const PacketView* packets, int first, typename Lanes::Word* words) {
  SYNTICK_UNROLL
  for (int row = 0; row < 4; ++row) {
    typename Lanes::Word blocks[4];
    Lanes::load_blocks(packets + row, 4 * first, blocks);
    SYNTICK_UNROLL
    for (int block = 0; block < 4; ++block) words[first + 4 * block + row] = blocks[block];
  }
  SYNTICK_UNROLL
  for (int block = 0; block < 4; ++block) transpose_words<Lanes>(words + first + 4 * block);
}

// Stores kCount words to each lane's packet, padded with zeros to a multiple of 16 words.
// get_packet(lane) returns its address.
template <class Lanes, int kCount, class GetPacket>
SYNTICK_INLINE void store_words(const typename Lanes::Word* words, GetPacket get_packet) {
  using Word = typename Lanes::Word;
  SYNTICK_UNROLL
  for (int first = 0; first < kCount; first += 16) {
    Word rows[16];
    SYNTICK_UNROLL
    for (int index = 0; index < 16; ++index)
      rows[index] = first + index < kCount ? words[first + index] : Word{};
    SYNTICK_UNROLL
    for (int block = 0; block < 4; ++block) transpose_words<Lanes>(rows + 4 * block);
    SYNTICK_UNROLL
    for (int row = 0; row < 4; ++row) {
      Word blocks[4] = {rows[row], rows[4 + row], rows[8 + row], rows[12 + row]};
      uint8_t* outputs[Lanes::kCount / 4];
      SYNTICK_UNROLL
      for (uint32_t index = 0; index < Lanes::kCount / 4; ++index)
        outputs[index] = get_packet(row + 4 * index) + 4 * first;
      Lanes::store_blocks(blocks, outputs);
    }
  }
}

template <int kShift, uint32_t kMask, class Word>
SYNTICK_INLINE void exchange_fields(Word& low, Word& high) {
  const Word new_low = (low & kMask) | (high << kShift & ~kMask);
  high = (low >> kShift & kMask) | (high & ~kMask);
  low = new_low;
}

// Transposes 4 x 4 bytes in each lane: one word of four vectors of packets becomes four byte positions of all
// those packets. It is its own inverse.
template <class Word>
SYNTICK_INLINE void transpose_bytes(Word (&words)[4]) {
  exchange_fields<16, 0x0000ffff>(words[0], words[2]);
  exchange_fields<16, 0x0000ffff>(words[1], words[3]);
  exchange_fields<8, 0x00ff00ff>(words[0], words[1]);
  exchange_fields<8, 0x00ff00ff>(words[2], words[3]);
}

}  // namespace syntick
