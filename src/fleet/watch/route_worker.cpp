#include "fleet/watch/route_worker.hpp"

#include <algorithm>
#include <utility>

#include "base/clock.hpp"

namespace syntick {
namespace {

constexpr int64_t kStateReadIntervalMs = 1000;
constexpr int64_t kRouteRetryIntervalMs = 500;
constexpr int64_t kIdleIntervalMs = 20;

// Returns the error's message, or an empty string.
std::string catch_route_error(const std::function<void()>& run_command) try {
  run_command();
  return "";
} catch (const std::exception& exception) {
  return exception.what();
}

}  // namespace

RouteWorker::RouteWorker(const Inventory& inventory)
    : routes_(inventory, true),
      filters_(select_filters(inventory.nodes)),
      change_thread_(std::bind_front(&RouteWorker::run_change_loop, this)),
      read_thread_(std::bind_front(&RouteWorker::run_read_loop, this)) {}

std::vector<RouteEvent> RouteWorker::exchange_decisions(
    const std::function<WatchDecisions(const RouteStates&)>& decide) {
  const std::scoped_lock lock(mutex_);
  pending_decisions_ = decide(states_);
  return std::exchange(events_, {});
}

void RouteWorker::run_change_loop(const std::stop_token& stop_token) {
  for (; !stop_token.stop_requested(); sleep_ms(kIdleIntervalMs)) {
    std::unique_lock lock(mutex_);
    const WatchDecisions decisions = std::exchange(pending_decisions_, {});
    if (decisions.ejections.empty() && decisions.restorations.empty() && decisions.insertions.empty() &&
        decisions.removals.empty())
      continue;
    ++change_version_;
    lock.unlock();

    std::vector<RouteEvent> events;
    std::optional<RouteStates> states;
    const std::string change_error = catch_route_error([&] { apply_decisions(decisions, events); });
    // A command that failed may still have changed some routes.
    const std::string read_error = catch_route_error([&] { states = routes_.read_states(filters_); });
    lock.lock();
    ++change_version_;
    for (const RouteEvent& event : events) {
      const bool is_out =
          event.kind == RouteEvent::Kind::kEjected || event.kind == RouteEvent::Kind::kRemoved;
      states_[event.filter_name] = is_out ? RouteState::kEjected : RouteState::kInPath;
    }
    if (states) states_ = std::move(*states);
    pending_decisions_ = {};  // they were made before these changes
    std::ranges::move(events, std::back_inserter(events_));
    record_result(change_error.empty() ? read_error : change_error);
    lock.unlock();
    if (has_failed_) sleep_ms(kRouteRetryIntervalMs);
  }
}

void RouteWorker::run_read_loop(const std::stop_token& stop_token) {
  for (; !stop_token.stop_requested(); sleep_ms(kIdleIntervalMs)) {
    std::unique_lock lock(mutex_);
    const uint64_t version = change_version_;
    if (version % 2 != 0 || get_monotonic_ms() < next_read_ms_) continue;
    lock.unlock();
    std::optional<RouteStates> states;
    const std::string error = catch_route_error([&] { states = routes_.read_states(filters_); });
    lock.lock();
    if (version != change_version_) continue;
    if (states) states_ = std::move(*states);
    record_result(error);
  }
}

void RouteWorker::record_result(const std::string& error) {
  has_failed_ = !error.empty();
  if (std::exchange(error_, error) != error && has_failed_)
    events_.push_back({RouteEvent::Kind::kFailed, "", error});
  next_read_ms_ = get_monotonic_ms() + kStateReadIntervalMs;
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
