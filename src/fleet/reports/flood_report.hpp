// What `syntick watch` records about a flood, and `syntick floods` prints. docs/commands.md describes the
// JSON.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "fleet/nodes/denials.hpp"

namespace syntick {

// Floods that overlap, or follow each other within this time, share a report.
inline constexpr int64_t kMaxFloodGapMs = 10'000;

struct FloodComponent {
  std::string kind;
  std::string service;
  uint64_t peak_rate = 0;
};

struct NamedShare {
  std::string name;
  double share = 0;
};

// Of the sampled packets that belong to a FloodComponent. Each list has the largest shares first.
struct FloodComposition {
  uint64_t sample_count = 0;
  uint64_t packet_count = 0;  // that the samples stand for
  std::vector<NamedShare> ports{};
  std::vector<NamedShare> source_prefixes{};  // each without the longer ones in the list
  std::vector<NamedShare> syn_layouts{};
};

struct PlayerCounts {
  int64_t observed_ms = 0;  // for which servers reported
  uint64_t connection_count = 0;
  uint64_t syn_count = 0;
  uint64_t shed_syn_count = 0;
  uint64_t probe_count = 0;
  uint64_t failed_probe_count = 0;

  void add_counts(const PlayerCounts& other);
  std::optional<double> get_connection_rate() const;
};

struct FloodReport {
  int64_t start_unix_time_ms = 0;
  int64_t end_unix_time_ms = 0;  // so far
  bool has_ended = false;
  uint64_t peak_rate = 0;                          // of all components together
  std::optional<int64_t> filtered_unix_time_ms{};  // since when a filter was in the path
  std::vector<FloodComponent> components{};
  FloodComposition composition{};
  PlayerCounts players{};
  Denials<uint64_t> denials{};
  std::optional<double> earlier_connection_rate{};
  std::optional<double> min_connection_rate{};  // of a second

  bool is_near(int64_t start_ms, int64_t end_ms) const {
    return start_ms <= end_unix_time_ms + kMaxFloodGapMs && start_unix_time_ms <= end_ms + kMaxFloodGapMs;
  }
};

void to_json(nlohmann::json& json, const FloodReport& report);
void from_json(const nlohmann::json& json, FloodReport& report);

}  // namespace syntick
