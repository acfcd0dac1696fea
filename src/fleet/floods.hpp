// Sums the floods that the nodes report, and finds their starts and ends. Pure.
#pragma once

#include <map>
#include <set>

#include "fleet/view.hpp"

namespace syntick {

// One for each kind and service, over the authenticated nodes. A packet that crosses a filter and a server
// counts once.
std::vector<Flood> sum_floods(std::span<const NodeStatus> statuses);

class FloodTracker {
 public:
  // Returns the floods that have just started or ended.
  std::vector<Flood> update(const FleetView& view);

 private:
  struct Entry {
    Flood flood;
    int64_t start_monotonic_ms = 0;
    int64_t last_monotonic_ms = 0;
    std::set<std::string> reporter_names{};
  };

  std::map<std::pair<TrafficKind, std::string>, Entry> entries_;  // by kind and service
};

}  // namespace syntick
