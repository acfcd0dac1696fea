// Sums the floods that the nodes report, and finds their starts and ends. Pure.
#pragma once

#include <map>

#include "fleet/view.hpp"

namespace syntick {

// One for each kind and service, over the authenticated nodes. A packet that crosses a filter and a server
// counts once.
std::vector<FloodReport> sum_floods(std::span<const NodeStatus> statuses);

// "SYN flood on 192.0.2.1:443"
std::string describe_flood(const FloodReport& flood);

struct FloodEvent {
  FloodReport flood;
  bool is_end = false;
  int64_t duration_ms = 0;  // for an end
};

class FloodTracker {
 public:
  std::vector<FloodEvent> update(const FleetView& view);

 private:
  struct Entry {
    FloodReport flood;
    int64_t start_monotonic_ms = 0;
    int64_t last_monotonic_ms = 0;
    std::vector<size_t> reporter_indexes{};
  };

  std::map<std::pair<std::string, std::string>, Entry> entries_;  // by kind and service
};

}  // namespace syntick
