// The Prometheus metrics of `syntick watch`.
#pragma once

#include <array>

#include "fleet/probes/probe_monitor.hpp"
#include "fleet/watch/route_worker.hpp"

namespace syntick {

class WatchMetrics {
 public:
  void count_route_event(const RouteEvent& event) {
    ++route_event_counts_.at(static_cast<size_t>(event.kind));
  }
  // `routes` is empty while the route commands fail.
  void record_poll(const FleetView& view, const std::optional<RouteStates>& routes,
                   const ProbeMonitor& probes, bool is_master_outdated, int64_t unix_time_ms);
  // As of the last poll.
  const std::string& get_text() const { return text_; }

 private:
  std::array<uint64_t, std::size(RouteEvent::kKindNames)> route_event_counts_{};  // by RouteEvent::Kind
  std::string text_;
};

}  // namespace syntick
