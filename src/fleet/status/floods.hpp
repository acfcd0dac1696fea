// Sums the floods that the nodes report, and finds their starts and ends. Pure.
#pragma once

#include <map>
#include <set>

#include "fleet/status/view.hpp"

namespace syntick {

using FloodKey = std::pair<TrafficKind, std::string>;  // the kind and the service

// One for each kind and service, over the authenticated nodes. A packet that crosses a filter and a server
// counts once.
std::vector<Flood> sum_floods(std::span<const NodeStatus> statuses);

// Those of sum_floods(), and those that only the sum of the nodes' excess rates shows. These are only
// reported, because they load no node. `ongoing_keys` have a lower threshold.
std::vector<Flood> list_fleet_floods(std::span<const NodeStatus> statuses,
                                     const std::set<FloodKey>& ongoing_keys = {});

class FloodTracker {
 public:
  // Returns the floods that have just started or ended.
  std::vector<Flood> update(const FleetView& view);
  // The ongoing ones, each with the rate of its latest report.
  std::vector<Flood> list_floods() const;

 private:
  struct Entry {
    Flood flood;
    int64_t start_monotonic_ms = 0;
    int64_t last_monotonic_ms = 0;
    std::set<std::string> reporter_names{};
  };

  std::map<FloodKey, Entry> entries_;
};

}  // namespace syntick
