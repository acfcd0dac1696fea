// An immutable set of ranges of integers, searched a batch at a time (journal/blocked-sources.md).
#pragma once

#include <span>

#include "base/huge_pages.hpp"
#include "responder/responder.hpp"

namespace syntick {

// A radix tree over the ranges' last keys. Each node divides the span of its own keys into about as many bins
// as it has keys, so the depth is 1 for evenly spread ranges, and grows by about 1 for each level of
// clusters. `Key` is an unsigned integer of up to 128 bits.
template <class Key>
class RangeTree {
 public:
  struct Range {
    Key first;
    Key last;
  };

  // The ranges may overlap.
  explicit RangeTree(std::vector<Range> ranges) {
    std::sort(ranges.begin(), ranges.end(),
              [](const Range& left, const Range& right) { return left.first < right.first; });
    ranges_.reserve(ranges.size() + kLeafSize);
    for (const Range& range : ranges) {
      if (ranges_.empty() || (range.first > ranges_.back().last && range.first - ranges_.back().last > 1)) {
        ranges_.push_back(range);
      } else {
        ranges_.back().last = std::max(ranges_.back().last, range.last);
      }
    }
    if (ranges_.empty()) return;
    root_ = add_subtree(0, static_cast<uint32_t>(ranges_.size()));
    ranges_.insert(ranges_.end(), kLeafSize, Range(ranges_.back()));
  }

  // Ascending and disjoint.
  std::span<const Range> get_ranges() const {
    return {ranges_.data(), ranges_.empty() ? 0 : ranges_.size() - kLeafSize};
  }

  // Calls report(index, is_contained) for each of up to kMaxBatchSize keys. The tree must not be empty. All
  // keys descend together, so that their cache misses overlap.
  SYNTICK_INLINE void find_keys(std::span<const Key> keys, auto report) const {
    const size_t key_count = keys.size();
    uint32_t links[kMaxBatchSize];
    uint16_t pending[kMaxBatchSize];
    for (size_t index = 0; index < key_count; ++index) {
      links[index] = root_;
      pending[index] = static_cast<uint16_t>(index);
    }
    for (size_t count = root_ >= kNodeFlag ? key_count : 0; count != 0;) {
      const std::span indexes(pending, count);
      for (const uint16_t index : indexes) {
        links[index] = nodes_[links[index] - kNodeFlag].get_bin(keys[index]);
        __builtin_prefetch(&bins_[links[index]]);
      }
      count = 0;
      for (const uint16_t index : indexes) {
        const uint32_t link = links[index] = bins_[links[index]];
        const bool is_node = link >= kNodeFlag;
        const Range* leaf = &ranges_[is_node ? 0 : link];
        __builtin_prefetch(is_node ? static_cast<const void*>(&nodes_[link - kNodeFlag]) : leaf);
        __builtin_prefetch(&leaf[kLeafSize - 1].last);
        pending[count] = index;
        count += is_node;
      }
    }
    for (size_t index = 0; index < key_count; ++index) {
      const Range* leaf = &ranges_[links[index]];
      uint32_t rank = 0;
      for (uint32_t offset = 0; offset < kLeafSize - 1; ++offset) rank += leaf[offset].last < keys[index];
      report(index, keys[index] - leaf[rank].first <= leaf[rank].last - leaf[rank].first);
    }
  }

  static uint32_t get_bit_width(Key key) {
    uint32_t width = 0;
    for (; key != 0; key >>= 1) ++width;
    return width;
  }

 private:
  // A link is this flag plus an index of `nodes_`, or a leaf: the index of kLeafSize ranges, one of which is
  // the first that ends at or after the key.
  static constexpr uint32_t kNodeFlag = 1U << 31;
  static constexpr uint32_t kLeafSize = 4;

  struct Node {
    Key min_key;
    uint32_t shift;
    uint32_t first_bin;
    uint32_t max_offset;

    SYNTICK_INLINE uint32_t get_bin(Key key) const {
      const Key offset = (key - min_key) >> shift;
      const uint32_t bounded = offset < max_offset ? static_cast<uint32_t>(offset) : max_offset;
      return first_bin + (bounded & (0 - uint32_t{key >= min_key}));
    }
  };

  // Returns the link to the ranges from index `first` to before `end`.
  uint32_t add_subtree(uint32_t first, uint32_t end) {
    if (end - first < kLeafSize) return first;
    const Key span = ranges_[end - 1].last - ranges_[first].last;
    const uint32_t span_width = get_bit_width(span);
    const uint32_t shift = span_width - std::min(span_width, get_bit_width(end - first));
    const Node node{ranges_[first].last, shift, static_cast<uint32_t>(bins_.size()),
                    static_cast<uint32_t>(span >> shift)};
    const uint32_t link = kNodeFlag + static_cast<uint32_t>(nodes_.size());
    nodes_.push_back(node);
    bins_.resize(bins_.size() + node.max_offset + 1);
    for (uint32_t bin = node.first_bin; first != end; ++bin) {
      const uint32_t bin_first = first;
      while (first != end && node.get_bin(ranges_[first].last) == bin) ++first;
      const uint32_t child = add_subtree(bin_first, first);
      bins_[bin] = child;
    }
    return link;
  }

  HugePageVector<Range> ranges_;  // the last one is repeated kLeafSize times
  HugePageVector<Node> nodes_;
  HugePageVector<uint32_t> bins_;  // links
  uint32_t root_ = 0;
};

}  // namespace syntick
