#include "filter/limits/prefix_set.hpp"

namespace syntick {
namespace {

constexpr uint64_t kMaxBitsPerRange = 64;
constexpr uint64_t kMaxBitCount = 1 << 25;  // of one family: 4 MiB

template <class Key>
constexpr bool kIsIpv4Key = sizeof(Key) == sizeof(uint32_t);

template <class Key>
Key load_key(const Address& source) {
  const auto* address = reinterpret_cast<const uint8_t*>(source.words);
  const auto low_half = static_cast<Key>(be64toh(load_raw<uint64_t>(address + 8)));
  if constexpr (kIsIpv4Key<Key>) {
    return low_half;
  } else {
    return Key{be64toh(load_raw<uint64_t>(address))} << 64 | low_half;
  }
}

template <class Key>
uint64_t to_source_key(Key key) {
  if constexpr (kIsIpv4Key<Key>) {
    return kIpv4KeyBase | key;
  } else {
    return static_cast<uint64_t>(key >> 64);
  }
}

template <class Key>
struct Candidates {
  Key keys[kMaxBatchSize];
  uint16_t indexes[kMaxBatchSize];
  uint32_t count = 0;

  SYNTICK_INLINE void add_candidate(uint32_t index, Key key, bool is_added) {
    keys[count] = key;
    indexes[count] = static_cast<uint16_t>(index);
    count += is_added;
  }
  SYNTICK_INLINE void find_candidates(const RangeTree<Key>& tree, PacketMask& mask) const {
    tree.find_keys({keys, count}, [&](size_t position, bool is_contained) {
      mask.add_packet(indexes[position], is_contained);
    });
  }
};

}  // namespace

template <class Key>
RangeTree<Key> PrefixSet::build_tree(std::span<const Prefix> prefixes) {
  constexpr uint32_t kAddressBitCount = 8 * sizeof(Address);
  std::vector<typename RangeTree<Key>::Range> ranges;
  for (const Prefix& prefix : prefixes) {
    if (prefix.address.is_ipv4() != kIsIpv4Key<Key>) continue;
    const Key first = load_key<Key>(prefix.address);
    const uint32_t host_bit_count = kAddressBitCount - prefix.length;
    const Key host_mask = host_bit_count == 0 ? 0 : ~Key{0} >> (8 * sizeof(Key) - host_bit_count);
    ranges.push_back({first, first | host_mask});
  }
  return RangeTree<Key>(std::move(ranges));
}

template <class Key>
PrefixSet::BitmapPart PrefixSet::add_bitmap_part(const RangeTree<Key>& tree) {
  const auto ranges = tree.get_ranges();
  BitmapPart part{.first_bit = 64 * bitmap_.size()};
  if (!ranges.empty()) {
    part.min_key = to_source_key(ranges.front().first);
    const uint64_t span = to_source_key(ranges.back().last) - part.min_key;
    while (span >> part.shift >= std::min(kMaxBitsPerRange * ranges.size(), kMaxBitCount)) ++part.shift;
    part.bit_count = (span >> part.shift) + 1;
  }
  bitmap_.resize(bitmap_.size() + part.bit_count / 64 + 1);
  for (const auto& range : ranges) {
    const uint64_t last_index = part.get_bit_index(to_source_key(range.last));
    for (uint64_t index = part.get_bit_index(to_source_key(range.first)); index <= last_index; ++index)
      bitmap_[index / 64] |= uint64_t{1} << index % 64;
  }
  return part;
}

PrefixSet::PrefixSet(std::span<const Prefix> prefixes)
    : prefix_count_(prefixes.size()),
      ipv4_ranges_(build_tree<uint32_t>(prefixes)),
      ipv6_ranges_(build_tree<Ipv6Key>(prefixes)) {
  bitmap_.reserve(kHugePageSize / sizeof(uint64_t));
  bitmap_parts_[false] = add_bitmap_part(ipv6_ranges_);
  bitmap_parts_[true] = add_bitmap_part(ipv4_ranges_);
}

void PrefixSet::prefetch_sources(SourceBatch& batch) const {
  const uint64_t* bitmap = bitmap_.data();
  const std::span<const PacketView> packets = batch.packets;
  for (size_t index = 0; index < packets.size(); ++index) {
    const PacketView packet = packets[index];
    const uint64_t key = load_source_key(packet);
    const uint64_t bit_index = bitmap_parts_[key >= kIpv4KeyBase].get_bit_index(key);
    __builtin_prefetch(&bitmap[bit_index / 64], 0, 2);
    batch.ipv6_suffixes[index] = load_raw<uint64_t>(packet.data + 16);
    batch.keys[index] = key;
    batch.prefix_bit_indexes[index] = static_cast<uint32_t>(bit_index);
  }
}

PacketMask PrefixSet::find_sources(const SourceBatch& batch) const {
  const uint64_t* bitmap = bitmap_.data();
  const PacketMask candidates = PacketMask::test_packets(batch.get_size(), [&](uint32_t index) {
    const uint32_t bit_index = batch.prefix_bit_indexes[index];
    return bitmap[bit_index / 64] >> bit_index % 64 & 1;
  });
  Candidates<uint32_t> ipv4;
  Candidates<Ipv6Key> ipv6;
  candidates.visit_packets([&](uint32_t index) {
    const uint64_t key = batch.keys[index];
    const bool is_ipv4 = key >= kIpv4KeyBase;
    ipv4.add_candidate(index, static_cast<uint32_t>(key), is_ipv4);
    ipv6.add_candidate(index, Ipv6Key{key} << 64 | be64toh(batch.ipv6_suffixes[index]), !is_ipv4);
  });
  PacketMask mask;
  ipv4.find_candidates(ipv4_ranges_, mask);
  ipv6.find_candidates(ipv6_ranges_, mask);
  return mask;
}

}  // namespace syntick
