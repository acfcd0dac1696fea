// Fast, seeded, non-cryptographic random numbers for the traffic generators.
#pragma once

#include <cmath>
#include <cstdint>

namespace syntick::lab {

inline constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

// The SplitMix64 finalizer: a bijection in which every output bit depends on every input bit.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

// Maps uniform `bits` to [0, count) without a division.
constexpr uint32_t scale_to_range(uint32_t bits, uint32_t count) { return uint64_t{bits} * count >> 32; }

// The seed of the independent substream `index` of `seed`.
constexpr uint64_t derive_seed(uint64_t seed, uint64_t index) {
  return mix_bits(mix_bits(seed + kGoldenRatio) + index);
}

class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  // A counter through one folded multiplication, as in wyrand. A forged packet takes eight draws.
  uint64_t draw_bits() {
    state_ += kGoldenRatio;
    const __uint128_t product = static_cast<__uint128_t>(state_) * (state_ ^ 0xe7037ed1a0b428db);
    return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
  }
  uint32_t draw_below(uint32_t count) { return scale_to_range(static_cast<uint32_t>(draw_bits()), count); }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  bool draw_bernoulli(double probability) { return draw_fraction() < probability; }
  double draw_exponential(double mean) { return -mean * std::log1p(-draw_fraction()); }
  // Geometric on 1, 2, 3, ... with the given mean.
  uint32_t draw_geometric(double mean) {
    return mean <= 1 ? 1 : 1 + static_cast<uint32_t>(draw_exponential(-1 / std::log1p(-1 / mean)));
  }

 private:
  uint64_t state_;
};

}  // namespace syntick::lab
