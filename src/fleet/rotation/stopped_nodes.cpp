#include "fleet/rotation/stopped_nodes.hpp"

namespace syntick {

void StoppedNodes::record_poll(std::span<const NodeStatus> statuses, int64_t start_ms, int64_t end_ms) {
  poll_start_ms_ = start_ms;
  for (const NodeStatus& status : statuses) {
    if (status.is_process_stopped) {
      stop_times_ms_.try_emplace(status.node.name, end_ms);
    } else {
      stop_times_ms_.erase(status.node.name);
    }
  }
}

bool StoppedNodes::has_lease_ended(const std::string& name) const {
  const auto entry = stop_times_ms_.find(name);
  return entry != stop_times_ms_.end() && poll_start_ms_ - entry->second >= kMaxLeaseDurationMs;
}

}  // namespace syntick
