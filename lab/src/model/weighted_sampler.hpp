#pragma once

#include <span>
#include <vector>

#include "base/huge_pages.hpp"
#include "model/random.hpp"

namespace syntick::lab {

// Draws indices in proportion to their weights, in constant time and without a branch (the alias method).
class WeightedSampler {
 public:
  WeightedSampler() = default;
  // Throws InputError unless some weight is positive.
  explicit WeightedSampler(std::span<const double> weights);

  uint32_t draw_index(Random& random) const {
    const uint64_t bits = random.draw_bits();
    const uint32_t index =
        scale_to_range(static_cast<uint32_t>(bits), static_cast<uint32_t>(buckets_.size()));
    const Bucket bucket = buckets_[index];
    const uint32_t alias_mask = -static_cast<uint32_t>(bits >> 32 >= bucket.threshold);
    return index ^ ((index ^ bucket.alias) & alias_mask);
  }
  // Advances `random` as draw_index() does, and prefetches what that would read.
  void prefetch_index(Random& random) const {
    __builtin_prefetch(&buckets_[random.draw_below(static_cast<uint32_t>(buckets_.size()))]);
  }

 private:
  struct Bucket {
    uint32_t threshold;  // the bucket yields its own index with probability threshold / 2^32
    uint32_t alias;
  };

  HugePageVector<Bucket> buckets_;
};

// The weights 1 / rank^exponent for the ranks 1 to `count`.
std::vector<double> make_zipf_weights(uint32_t count, double exponent);

}  // namespace syntick::lab
