#include "fleet/watch/route_worker.hpp"

#include <algorithm>
#include <utility>

#include "base/clock.hpp"

namespace syntick {
namespace {

constexpr int64_t kStateReadIntervalMs = 1000;
constexpr int64_t kRouteRetryIntervalMs = 500;
constexpr int64_t kIdleIntervalMs = 20;

}  // namespace

RouteWorker::RouteWorker(const Inventory& inventory)
    : routes_(inventory, true),
      filters_(select_filters(inventory.nodes)),
      thread_(std::bind_front(&RouteWorker::run_loop, this)) {}

std::vector<RouteEvent> RouteWorker::exchange_decisions(
    const std::function<WatchDecisions(const RouteStates&)>& decide) {
  const std::scoped_lock lock(mutex_);
  pending_decisions_ = decide(states_);
  return std::exchange(events_, {});
}

void RouteWorker::run_loop(const std::stop_token& stop_token) {
  int64_t next_read_ms = 0;
  std::string previous_error;
  for (; !stop_token.stop_requested(); sleep_ms(kIdleIntervalMs)) {
    std::unique_lock lock(mutex_);
    const WatchDecisions decisions = std::exchange(pending_decisions_, {});
    lock.unlock();
    const bool has_changes = !decisions.ejections.empty() || !decisions.restorations.empty() ||
                             !decisions.insertions.empty() || !decisions.removals.empty();
    if (!has_changes && get_monotonic_ms() < next_read_ms) continue;

    std::vector<RouteEvent> events;
    std::optional<RouteStates> states;
    std::string error;
    try {
      apply_decisions(decisions, events);
    } catch (const std::exception& exception) {
      error = exception.what();
    }
    try {
      states = routes_.read_states(filters_);  // a command that failed may still have changed some routes
    } catch (const std::exception& exception) {
      if (error.empty()) error = exception.what();
    }
    lock.lock();
    for (const RouteEvent& event : events) {
      const bool is_out =
          event.kind == RouteEvent::Kind::kEjected || event.kind == RouteEvent::Kind::kRemoved;
      states_[event.filter_name] = is_out ? RouteState::kEjected : RouteState::kInPath;
    }
    has_failed_ = !error.empty();
    if (states) states_ = std::move(*states);
    if (has_changes) pending_decisions_ = {};  // they were made before these changes
    if (std::exchange(previous_error, error) != error && !error.empty())
      events.push_back({RouteEvent::Kind::kFailed, "", error});
    std::ranges::move(events, std::back_inserter(events_));
    lock.unlock();
    if (has_changes && !error.empty()) sleep_ms(kRouteRetryIntervalMs);
    next_read_ms = get_monotonic_ms() + kStateReadIntervalMs;
  }
}

std::vector<InventoryNode> RouteWorker::find_filters(std::span<const RouteEvent> changes) const {
  std::vector<InventoryNode> filters;
  for (const RouteEvent& change : changes)
    filters.push_back(*std::ranges::find(filters_, change.filter_name, &InventoryNode::name));
  return filters;
}

void RouteWorker::apply_decisions(const WatchDecisions& decisions, std::vector<RouteEvent>& events) const {
  using enum RouteEvent::Kind;
  std::vector<RouteEvent> exits;
  std::vector<RouteEvent> entries;
  for (const auto& [name, reason] : decisions.ejections) exits.push_back({kEjected, name, reason});
  for (const auto& [name, reason] : decisions.removals) exits.push_back({kRemoved, name, reason});
  for (const auto& [name, reason] : decisions.insertions) entries.push_back({kInserted, name, reason});
  for (const std::string& name : decisions.restorations)
    entries.push_back({kRestored, name, "it passes every check"});
  if (!exits.empty()) routes_.eject_filters(find_filters(exits));
  events = std::move(exits);
  if (entries.empty()) return;
  routes_.restore_filters(find_filters(entries));
  // The operator may have removed a filter since the decision, which leaves it out of the path.
  const RouteStates states = routes_.read_states(find_filters(entries));
  std::ranges::copy_if(entries, std::back_inserter(events), [&](const RouteEvent& entry) {
    return get_route_state(states, entry.filter_name) == RouteState::kInPath;
  });
}

}  // namespace syntick
