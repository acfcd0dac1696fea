// Recognizes, without branches, the TCP option layouts that nearly all real packets have.
// Freestanding: also compiled to BPF.
#pragma once

#include "cookie/cookie.hpp"
#include "packet/write.hpp"

namespace syntick {

// `options` is the first six option words in wire order; those past `word_count` may hold anything.
// Returns zero, and sets all of `offer` but its flags, for these layouts:
//   mss
//   mss, nop, scale, nop, nop, sack                  (Windows)
//   mss, sack, timestamps, nop, scale                (Linux)
//   mss, nop, scale, sack, timestamps                (FreeBSD)
//   mss, nop, scale, nop, nop, timestamps, sack, end (Apple)
template <class Lanes, class Word>
SYNTICK_INLINE Word match_syn_layout(const Word* options, Word word_count, SynOffer<Word>& offer) {
  const Word zero{};
  const auto is_linux = options[1] == to_wire(kSackAndTimestampsWord);
  const Word scale_word = is_linux ? options[4] : options[1];
  const Word kinds = is_linux ? options[1] : options[2];
  Word mismatch = word_count == 3 ? kinds ^ to_wire(kSackWord) : zero + 1;
  mismatch = word_count == 5 ? kinds ^ to_wire(kSackAndTimestampsWord) : mismatch;
  mismatch = word_count == 6 ? (kinds ^ to_wire(kTimestampsWord)) | (options[5] ^ to_wire(kSackWord << 16))
                             : mismatch;
  mismatch = word_count == 1 ? zero : mismatch | (scale_word ^ to_wire(kWindowScaleWord)) << 8;

  offer.mss = Lanes::swap_bytes(options[0]) & 0xffff;
  offer.window_scale = word_count == 1 ? zero + kNoWindowScale : scale_word >> 24;
  offer.sack_permitted = word_count - 1;
  offer.has_timestamps = word_count & 4;
  offer.timestamp_value = is_linux ? options[2] : options[3];
  return mismatch | (options[0] ^ to_wire(kMssWord)) << 16;
}

// Returns zero for a segment with no options or with timestamps alone.
template <class Word>
SYNTICK_INLINE Word match_segment_layout(const Word* options, Word word_count) {
  return word_count == 3 ? options[0] ^ to_wire(kTimestampsWord) : word_count;
}

}  // namespace syntick
