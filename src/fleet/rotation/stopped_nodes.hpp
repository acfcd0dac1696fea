// Finds the nodes that hold no key any more, because their process has been stopped for a whole lease.
#pragma once

#include <map>

#include "fleet/nodes/node_status.hpp"

namespace syntick {

// An unreachable host does not count: it may be running, and renewing the lease of a revoked key.
class StoppedNodes {
 public:
  // Call with every poll. `start_ms` and `end_ms` enclose it on a monotonic clock.
  void record_poll(std::span<const NodeStatus> statuses, int64_t start_ms, int64_t end_ms);
  // As of the last poll.
  bool has_lease_ended(const std::string& name) const;

 private:
  std::map<std::string, int64_t> stop_times_ms_;  // upper bounds
  int64_t poll_start_ms_ = 0;
};

}  // namespace syntick
