#include "fleet/probes/cookie_request.hpp"

#include <algorithm>
#include <set>

#include "base/log.hpp"
#include "fleet/status/floods.hpp"
#include "fleet/status/slot_wait.hpp"

namespace syntick {
namespace {

// A server whose route is withdrawn gets no request.
constexpr int64_t kDeliveryTimeoutMs = 1000;

// Adds the servers that report a probe to `reached_indexes`. Returns whether that includes all that can.
bool update_reached_servers(const FleetView& view, std::set<size_t>& reached_indexes) {
  bool is_complete = true;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    if (status.node.is_filter || !status.probes || status.is_draining) continue;
    if (!status.probes->records.empty()) reached_indexes.insert(index);
    is_complete &= reached_indexes.contains(index);
  }
  return is_complete;
}

bool has_unready_filter(const FleetView& view) {
  return std::ranges::any_of(view.statuses, [](const NodeStatus& status) {
    return status.node.is_filter && !(status.report.is_authenticated() && status.is_ready);
  });
}

}  // namespace

bool has_syn_flood(const FleetView& view) {
  return std::ranges::count(sum_floods(view.statuses), TrafficKind::kSyn, &Flood::kind) != 0;
}

bool has_answering_filter(const FleetView& view) {
  return std::ranges::any_of(view.statuses, [](const NodeStatus& status) {
    return status.is_filter && status.report.is_authenticated() && !status.is_on_standby;
  });
}

void request_cookies(Prober& prober, FleetPoller& poller, const Keyring& master, int64_t wait_ms,
                     bool yields_to_flood) {
  const auto poll_nodes = [&](int64_t interval_ms) {
    const FleetView& view = poller.poll_nodes(master, interval_ms, kProbePollTimeoutMs);
    prober.update(view, {});
    return &view;
  };
  const auto is_urgent = [&](const FleetView& view) { return yields_to_flood && has_syn_flood(view); };
  const bool has_requests = prober.start_cookie_requests();
  const FleetView* view = poll_nodes(0);
  if (has_requests) {
    const int64_t timeout_ms = view->monotonic_ms + kDeliveryTimeoutMs;
    std::set<size_t> reached_indexes;
    do {
      if (is_urgent(*view)) return;
      view = poll_nodes(kProbePollIntervalMs);
    } while (!update_reached_servers(*view, reached_indexes) && view->monotonic_ms < timeout_ms);
    const int64_t end_ms = view->monotonic_ms + (reached_indexes.empty() ? 0 : wait_ms);
    while (view->monotonic_ms < end_ms && !is_urgent(*view)) view = poll_nodes(kProbePollIntervalMs);
  }
  // Computed once, so that the wait is bounded whatever the clocks do.
  const int64_t slot_wait_ms = get_slot_wait_ms(*view);
  const int64_t common_slot_ms = view->monotonic_ms + slot_wait_ms;
  const auto must_wait = [&] {
    return view->monotonic_ms < common_slot_ms && !is_urgent(*view) && !has_unready_filter(*view);
  };
  if (must_wait())
    log_info("the nodes' clocks differ; waiting {} ms until all are in one slot", slot_wait_ms);
  while (must_wait()) view = poll_nodes(kProbePollIntervalMs);
}

}  // namespace syntick
