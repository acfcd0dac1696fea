// KnownSyns::hash_syn() and KnownSynTags::may_contain_syn() on vector lanes.
#pragma once

#include "cookie/cookie.hpp"
#include "responder/known_syns.hpp"
#include "responder/lanes/kernels.hpp"

namespace syntick {

// 1 in each lane whose SYN may be known, and 0 in the others.
template <class Lanes, bool kIsIpv4, class Word = typename Lanes::Word>
SYNTICK_INLINE Word match_known_syns(const KnownSynLookup& lookup,
                                     const SynIdentity<Word, kIsIpv4>& identity) {
  using Identity = SynIdentity<Word, kIsIpv4>;
  using Wide = typename Lanes::Wide;
  const Word* words = identity.words;
  const Word host = words[Identity::kAddressWords - 1];
  const Word prefix = kIsIpv4 ? broadcast<Word>(Address::kIpv4Marker) : words[0] ^ words[1] ^ words[2];
  const Word ports = Lanes::swap_bytes(words[Identity::kPorts]);
  const Word sequence = Lanes::swap_bytes(words[Identity::kSequence]);
  const auto match_half = [&](Wide first, Wide second) __attribute__((always_inline)) {
    const Wide hash = KnownSyns::hash_halves(*lookup.hash, first, second);
    return KnownSynTags::match_tag(Lanes::gather_wides(lookup.tags->words, KnownSyns::get_bucket_index(hash)),
                                   hash);
  };
  const Wide low = match_half(Lanes::interleave_low(host, ports), Lanes::interleave_low(sequence, prefix));
  const Wide high = match_half(Lanes::interleave_high(host, ports), Lanes::interleave_high(sequence, prefix));
  return get_min(Lanes::pack_low_words(low, high) | Lanes::pack_high_words(low, high), broadcast<Word>(1U));
}

}  // namespace syntick
