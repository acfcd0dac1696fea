// Counts the ports, sources and SYN layouts of a flood's samples, in bounded memory. Pure.
#pragma once

#include <map>

#include "base/endpoint.hpp"
#include "fleet/reports/flood_report.hpp"
#include "node/sample_reporter.hpp"

namespace syntick {

class CompositionCounter {
 public:
  // Continues from `composition`.
  explicit CompositionCounter(const FloodComposition& composition = {});

  // Ignores the samples that belong to none of `components`.
  void add_samples(std::span<const PacketSample> samples, std::span<const FloodComponent> components);
  FloodComposition get_composition() const;

 private:
  using Weights = std::map<std::string, double>;

  // To `source`, and to each shorter prefix of it.
  void add_source(const Prefix& source, double weight);
  std::vector<NamedShare> list_shares(const Weights& weights) const;
  Weights select_prefixes() const;

  uint64_t sample_count_;
  uint64_t packet_count_;
  Weights ports_;
  Weights prefixes_;
  Weights layouts_;
};

}  // namespace syntick
