// Finds the few segments whose acknowledgement number has a cookie's 27 zero bits. Scalar code then decodes
// those in full.
#pragma once

#include "cookie/syn_ack.hpp"
#include "responder/lanes/hash_lanes.hpp"
#include "responder/lanes/transpose.hpp"

namespace syntick {

// One bit for each lane in which `cookies` has the tag of `identity`.
template <class Lanes, bool kIsIpv4>
SYNTICK_INLINE uint32_t match_tags(const SipKey& key, const SynIdentity<WordPair<Lanes>, kIsIpv4>& identity,
                                   const WordPair<Lanes>& cookies) {
  const HashWords<Lanes> hashes = hash_identity(key, identity);
  uint32_t matches = 0;
  SYNTICK_UNROLL
  for (int index = 0; index < 2; ++index) {
    const auto tags = (hashes.get_low_words(index) ^ cookies.vectors[index]) << (32 - kSequenceTagBits);
    matches |= Lanes::find_zeros(tags) << index * Lanes::kCount;
  }
  return matches;
}

// Reads two vectors of segments with minimal IP headers: the SYNs and the cookies that they would
// acknowledge. `kSynDistance` is a segment's sequence number minus its SYN's.
template <class Lanes, bool kIsIpv4, uint32_t kSynDistance = 1>
SYNTICK_INLINE void load_completions(const PacketView* packets,
                                     SynIdentity<WordPair<Lanes>, kIsIpv4>& identity,
                                     WordPair<Lanes>& cookies) {
  using Identity = SynIdentity<WordPair<Lanes>, kIsIpv4>;
  constexpr int kFirstWord = SynAck<uint32_t, kIsIpv4>::kTcpIndex - Identity::kPorts;
  SYNTICK_UNROLL
  for (int vector = 0; vector < 2; ++vector) {
    typename Lanes::Word words[kFirstWord + 16];
    load_words<Lanes>(packets + vector * Lanes::kCount, kFirstWord, words);
    auto& sequence = words[kFirstWord + Identity::kSequence];
    sequence = Lanes::swap_bytes(Lanes::swap_bytes(sequence) - kSynDistance);
    SYNTICK_UNROLL
    for (int index = 0; index < Identity::kWordCount; ++index)
      identity.words[index].vectors[vector] = words[kFirstWord + index];
    cookies.vectors[vector] = Lanes::swap_bytes(words[kFirstWord + Identity::kWordCount]) - 1;
  }
}

template <class Lanes, bool kIsIpv4>
uint32_t keep_tag_matches(const LiveKeys& keys, const PacketView* packets, uint16_t* indexes,
                          uint32_t count) {
  using Identity = SynIdentity<WordPair<Lanes>, kIsIpv4>;
  constexpr uint32_t kStep = 2 * Lanes::kCount;

  uint32_t match_count = 0;
  for (uint32_t first = 0; first < count; first += kStep) {
    PacketView step_packets[kStep];
    for (uint32_t lane = 0; lane < kStep; ++lane)
      step_packets[lane] = packets[indexes[get_min(first + lane, count - 1)]];
    Identity identity;
    WordPair<Lanes> cookies;
    load_completions(step_packets, identity, cookies);
    uint32_t matches = 0;
    for (uint32_t index = 0; index < keys.count; ++index)
      matches |= match_tags(keys.keys[index].hash_key, identity, cookies);
    for (; matches != 0 && first + __builtin_ctz(matches) < count; matches &= matches - 1)
      indexes[match_count++] = indexes[first + __builtin_ctz(matches)];
  }
  return match_count;
}

template <class Lanes, bool kIsIpv4>
int32_t find_offset(const SipKey& key, const Segment& segment, int32_t first_offset, int32_t last_offset) {
  using Word = typename Lanes::Word;
  using Identity = SynIdentity<WordPair<Lanes>, kIsIpv4>;
  const auto scalar_identity = get_identity<kIsIpv4>(segment.flow, 0);
  Identity identity;
  for (int index = 0; index < Identity::kWordCount; ++index) {
    const auto word = broadcast<Word>(scalar_identity.words[index]);
    identity.words[index] = {{word, word}};
  }
  const auto cookie = broadcast<Word>(segment.acknowledgement - 1);
  Word sequences = broadcast<Word>(segment.sequence - 1 - static_cast<uint32_t>(first_offset));
  for (uint32_t lane = 0; lane < Lanes::kCount; ++lane) sequences[lane] -= lane;

  int32_t offset = first_offset;
  for (; offset <= last_offset; offset += 2 * Lanes::kCount, sequences -= 2 * Lanes::kCount) {
    identity.words[Identity::kSequence] = {
        {Lanes::swap_bytes(sequences), Lanes::swap_bytes(sequences - Lanes::kCount)}};
    if (const uint32_t matches = match_tags(key, identity, {{cookie, cookie}}))
      return offset + __builtin_ctz(matches);
  }
  return offset;
}

}  // namespace syntick
