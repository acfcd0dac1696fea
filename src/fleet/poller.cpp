#include "fleet/poller.hpp"

#include "base/clock.hpp"

namespace syntick {

const FleetView& FleetPoller::poll_nodes(const Keyring& master, int64_t interval_ms, long timeout_ms) {
  if (view_) sleep_ms(view_->monotonic_ms + interval_ms - get_monotonic_ms());
  const int64_t start_ms = get_monotonic_ms();
  view_ = make_view(master, fetch_statuses(nodes_, derive_status_keys(master), timeout_ms, probe_indexes_),
                    start_ms, view_ ? &*view_ : nullptr);
  probe_indexes_.clear();
  for (const NodeStatus& status : view_->statuses) probe_indexes_.push_back(status.get_next_probe_index());
  return *view_;
}

}  // namespace syntick
