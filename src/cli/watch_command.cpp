// `syntick watch`: the polls, signals and output around fleet/watch.hpp.
#include <csignal>

#include <fmt/format.h>
#include <systemd/sd-daemon.h>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/json.hpp"
#include "base/log.hpp"
#include "cli/commands.hpp"
#include "cli/fleet_flags.hpp"
#include "fleet/route_worker.hpp"
#include "fleet/status_client.hpp"
#include "keyring/file.hpp"

namespace syntick {
namespace {

class WatchService {
 public:
  explicit WatchService(const FleetFlags& flags) : flags_(flags), master_(flags.read_master_copy()) {
    std::signal(SIGPIPE, SIG_IGN);
    sigemptyset(&signals_);
    for (const int signal : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals_, signal);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);  // before the worker's thread inherits the mask
    load_inventory();
  }

  void run() {
    while (true) {
      const int64_t start_ms = get_monotonic_ms();
      poll_fleet(start_ms);
      sd_notify(0, "READY=1\nWATCHDOG=1");
      const timespec timeout{0, std::max<int64_t>(start_ms + kWatchPollIntervalMs - get_monotonic_ms(), 0) *
                                    kNanosecondsPerMillisecond};
      const int signal = sigtimedwait(&signals_, nullptr, &timeout);
      if (signal == SIGINT || signal == SIGTERM) return;
      if (signal == SIGHUP) reload_inventory();
    }
  }

 private:
  void load_inventory() {
    Inventory inventory = flags_.read_inventory();
    if (inventory.eject_command.empty() &&
        (inventory.remove_command.empty() || inventory.insert_command.empty())) {
      throw InputError(fmt::format("{} has no route commands; set insert_command and remove_command",
                                   flags_.inventory_path));
    }
    if (select_filters(inventory.nodes).size() == inventory.nodes.size()) {
      throw InputError(fmt::format("{} has no server that is not excluded", flags_.inventory_path));
    }
    worker_.emplace(inventory);
    nodes_ = std::move(inventory.nodes);
    watch_ = {};
    report_event(LogLevel::kInfo, fmt::format("watching {} nodes", nodes_.size()),
                 {{"event", "watching"}, {"node_count", nodes_.size()}});
  }

  void reload_inventory() {
    try {
      load_inventory();
    } catch (const InputError& error) {
      report_error(fmt::format("keeping the present inventory: {}", error.what()));
    }
  }

  void reload_master_copy() {
    std::string error;
    try {
      master_ = read_keyring_file(flags_.keyring_path);
    } catch (const InputError& exception) {
      error = exception.what();
    }
    if (std::exchange(keyring_error_, error) == error || error.empty()) return;
    report_error(fmt::format("keeping keyring generation {}: {}", master_.generation, error));
  }

  void poll_fleet(int64_t monotonic_ms) {
    reload_master_copy();
    std::vector<NodeStatus> statuses =
        fetch_statuses(nodes_, derive_status_keys(master_), kWatchStatusTimeoutMs);
    WatchDecisions decisions;
    const std::vector<RouteEvent> events = worker_->exchange_decisions([&](const RouteStates& routes) {
      return decisions = watch_.update(master_, std::move(statuses), routes, monotonic_ms);
    });
    for (const RouteEvent& event : events) report_route_event(event);
    for (const Flood& flood : decisions.flood_events) print_event(log_flood(flood));
    if (std::exchange(is_cut_off_, decisions.is_cut_off) == decisions.is_cut_off) return;
    if (is_cut_off_) {
      report_event(LogLevel::kWarning, "fewer than half of the servers reply; changing no route",
                   {{"event", "cut_off"}});
    } else {
      report_event(LogLevel::kInfo, "the servers reply again", {{"event", "reconnected"}});
    }
  }

  void report_route_event(const RouteEvent& event) const {
    if (event.kind == RouteEvent::Kind::kFailed) return report_error(event.reason + "; retrying");
    const bool is_ejection = event.kind == RouteEvent::Kind::kEjected;
    const char* action = is_ejection ? "ejected" : "restored";
    report_event(is_ejection ? LogLevel::kWarning : LogLevel::kInfo,
                 fmt::format("{} {}: {}", action, event.filter_name, event.reason),
                 {{"event", action}, {"node", event.filter_name}, {"reason", event.reason}});
  }

  void report_error(const std::string& message) const {
    report_event(LogLevel::kWarning, message, {{"event", "error"}, {"reason", message}});
  }

  void report_event(LogLevel level, const std::string& message, nlohmann::json event) const {
    write_log(level, message);
    print_event(std::move(event));
  }

  void print_event(nlohmann::json event) const {
    event["unix_time_ms"] = get_unix_time_ms();
    if (flags_.prints_json) print_json_line(event);
  }

  const FleetFlags& flags_;
  Keyring master_;
  std::string keyring_error_;
  sigset_t signals_{};
  std::vector<InventoryNode> nodes_;
  Watch watch_;
  bool is_cut_off_ = false;
  std::optional<RouteWorker> worker_;
};

}  // namespace

void add_watch_command(CLI::App& app) {
  const auto flags = std::make_shared<FleetFlags>();
  CLI::App& command = *app.add_subcommand("watch", "Keep harmful filters out of the path, and log floods");
  flags->add_keyring_flag(command);
  flags->add_inventory_flags(command);
  flags->add_json_flag(command);
  command.callback([flags] { WatchService(*flags).run(); });
}

}  // namespace syntick
