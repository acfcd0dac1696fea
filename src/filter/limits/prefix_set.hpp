// An immutable set of IPv4 and IPv6 prefixes of any lengths (journal/blocked-sources.md).
#pragma once

#include "base/endpoint.hpp"
#include "filter/limits/range_tree.hpp"
#include "filter/limits/source_batch.hpp"

namespace syntick {

class PrefixSet {
 public:
  // The prefixes may overlap. An IPv6 prefix covers no IPv4 address.
  explicit PrefixSet(std::span<const Prefix> prefixes);

  void prefetch_sources(SourceBatch& batch) const;
  // Call after that. Returns the packets whose source is in the set.
  PacketMask find_sources(const SourceBatch& batch) const;
  size_t get_prefix_count() const { return prefix_count_; }

 private:
  __extension__ using Ipv6Key = unsigned __int128;

  // One family's part of `bitmap_`, which divides the span of its source keys evenly. The bit at `bit_count`
  // is clear, and stands for all other keys.
  struct BitmapPart {
    uint64_t min_key = 0;
    uint64_t shift = 0;
    uint64_t bit_count = 0;
    uint64_t first_bit = 0;

    SYNTICK_INLINE uint64_t get_bit_index(uint64_t key) const {
      return first_bit + std::min((key - min_key) >> shift, bit_count);
    }
  };

  template <class Key>
  static RangeTree<Key> build_tree(std::span<const Prefix> prefixes);
  template <class Key>
  BitmapPart add_bitmap_part(const RangeTree<Key>& tree);

  size_t prefix_count_;
  RangeTree<uint32_t> ipv4_ranges_;
  RangeTree<Ipv6Key> ipv6_ranges_;
  // A bit is set if one of its keys may be in the set, so most other sources cost one read.
  HugePageVector<uint64_t> bitmap_;
  BitmapPart bitmap_parts_[2];  // indexed by is_ipv4
};

}  // namespace syntick
