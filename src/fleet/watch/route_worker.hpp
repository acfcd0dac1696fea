// Carries out the decisions of `syntick watch` and reads the routes' states, each on a thread, so that a slow
// command delays no poll, and a slow read no change.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "fleet/routes/routes.hpp"
#include "fleet/watch/watch.hpp"

namespace syntick {

struct RouteEvent {
  enum class Kind : uint8_t { kEjected, kRestored, kFailed, kInserted, kRemoved };
  static constexpr const char* kKindNames[] = {"ejected", "restored", "failed", "inserted", "removed"};

  Kind kind;
  std::string filter_name;  // empty for kFailed
  std::string reason;
};

class RouteWorker {
 public:
  explicit RouteWorker(const Inventory& inventory);

  // Calls `decide` with the latest states, and queues its decisions in place of those not yet begun. Returns
  // what has happened since the last call.
  std::vector<RouteEvent> exchange_decisions(const std::function<WatchDecisions(const RouteStates&)>& decide);
  // If so, the states may be out of date.
  bool has_last_command_failed() const { return has_failed_; }

 private:
  void run_change_loop(const std::stop_token& stop_token);
  void run_read_loop(const std::stop_token& stop_token);
  // Needs `mutex_`. `error` is empty after a success.
  void record_result(const std::string& error);
  void apply_decisions(const WatchDecisions& decisions, std::vector<RouteEvent>& events) const;
  std::vector<InventoryNode> find_filters(std::span<const RouteEvent> changes) const;

  const Routes routes_;
  const std::vector<InventoryNode> filters_;
  std::atomic<bool> has_failed_ = false;
  std::mutex mutex_;
  RouteStates states_;
  WatchDecisions pending_decisions_;
  std::vector<RouteEvent> events_;
  std::string error_;
  uint64_t change_version_ = 0;  // odd during a change, which outdates a read that overlaps it
  int64_t next_read_ms_ = 0;
  std::jthread change_thread_;
  std::jthread read_thread_;
};

}  // namespace syntick
