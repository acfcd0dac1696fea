#include "model/weighted_sampler.hpp"

#include <numeric>

#include "base/errors.hpp"

namespace syntick::lab {

WeightedSampler::WeightedSampler(std::span<const double> weights) : buckets_(weights.size()) {
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  if (!(total > 0)) throw InputError("a distribution needs at least one positive weight");

  std::vector<double> loads(weights.size());  // 1 fills a bucket
  std::vector<uint32_t> underfull;
  std::vector<uint32_t> overfull;
  for (uint32_t index = 0; index < weights.size(); ++index) {
    buckets_[index] = {0, index};
    loads[index] = weights[index] / total * static_cast<double>(weights.size());
    (loads[index] < 1 ? underfull : overfull).push_back(index);
  }
  while (!underfull.empty() && !overfull.empty()) {
    const uint32_t index = underfull.back();
    const uint32_t alias = overfull.back();
    underfull.pop_back();
    buckets_[index] = {static_cast<uint32_t>(loads[index] * 0x1p32), alias};
    loads[alias] -= 1 - loads[index];
    if (loads[alias] < 1) {
      overfull.pop_back();
      underfull.push_back(alias);
    }
  }
}

std::vector<double> make_zipf_weights(uint32_t count, double exponent) {
  std::vector<double> weights(count);
  for (uint32_t index = 0; index < count; ++index) weights[index] = std::pow(index + 1.0, -exponent);
  return weights;
}

}  // namespace syntick::lab
