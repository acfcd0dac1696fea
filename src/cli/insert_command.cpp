// `syntick insert`: checks the nodes, changes the route, checks the effect, and undoes a failure.
#include <future>

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/json.hpp"
#include "base/log.hpp"
#include "cli/commands.hpp"
#include "cli/route_flags.hpp"
#include "fleet/probes/insertion.hpp"
#include "fleet/probes/prober.hpp"
#include "fleet/routes/routes.hpp"
#include "fleet/status/poller.hpp"
#include "fleet/watch/watch.hpp"
#include "keyring/file.hpp"

namespace syntick {
namespace {

constexpr int64_t kBaselineIntervalMs = 500;

class Insertion {
 public:
  Insertion(const RouteFlags& flags, bool is_dry_run)
      : flags_(flags),
        is_dry_run_(is_dry_run),
        inventory_(flags.read_inventory(&Inventory::insert_command, is_dry_run ? "" : "insert_command")),
        master_(flags.fleet.read_master_copy()) {}

  // Returns false if the insertion was refused or failed.
  bool run() {
    const FleetView& view = poller_.poll_nodes(master_);
    if (poller_.find_withdrawn_servers(routes_)) poller_.poll_nodes(master_);  // updates `view`
    const FleetHealth health = view.health;
    const std::vector<NodeProblem> blockers = health.get_problems(Severity::kPlayersAtRisk);
    std::optional<InsertionResult> result;
    if (blockers.empty() && !is_dry_run_) result = insert_filters(view);
    const bool has_failed = result && result->kind == InsertionResult::Kind::kFailed;
    const bool is_undone = has_failed && undo_insertion(result->problems);

    if (flags_.fleet.prints_json) {
      print_json_line({{"safe", blockers.empty()},
                       {"inserted", result && !is_undone && !has_command_failed_},
                       {"verified", result && result->kind == InsertionResult::Kind::kVerified},
                       {"undone", is_undone},
                       {"filters", get_node_names(filters_)},
                       {"excluded", flags_.fleet.excluded_names},
                       {"share_at_risk", health.share_at_risk},
                       {"problems", result ? result->problems : blockers}});
    } else if (!blockers.empty()) {
      fmt::print(
          "Not inserted: {:.1f}% of players would be at risk.\n{}"
          "Repair these nodes, or go ahead without them with --exclude NODE.\n",
          health.share_at_risk * 100, format_problems(blockers));
    } else if (has_failed) {
      fmt::print("The insertion failed{}\n{}",
                 is_undone ? ", and was undone." : ", and is NOT undone; withdraw the route now.",
                 format_problems(result->problems));
    } else {
      print_success(result);
    }
    return blockers.empty() && !has_failed;
  }

 private:
  InsertionResult insert_filters(const FleetView& first_view) {
    // The probes before the insertion show whether this machine can reach the service at all.
    Prober prober(inventory_, ProbeRate::kBrief);
    prober.update(first_view, {});
    auto earlier_routes =
        std::async(std::launch::async, [this] { return try_read_routes(Routes(inventory_, true)); });
    const FleetView& baseline = poller_.poll_nodes(master_, kBaselineIntervalMs);
    prober.update(baseline, {});
    // A slow router must not delay the protection.
    const RouteStates routes = earlier_routes.wait_for(std::chrono::seconds(0)) == std::future_status::ready
                                   ? earlier_routes.get()
                                   : RouteStates();
    pending_read_ = std::move(earlier_routes);
    for (size_t index = 0; index < baseline.statuses.size(); ++index) {
      const bool is_active = baseline.is_in_path(index, routes_.has_router_state() ? routes : RouteStates());
      if (baseline.statuses[index].node.is_filter && !is_active)
        new_filters_.push_back(baseline.statuses[index].node);
    }
    try {
      const TrafficSample traffic = baseline.traffic;
      routes_.insert_filters(filters_);
      return verify_insertion(prober, traffic);
    } catch (const std::runtime_error& error) {
      log_warning("{}", error.what());
      has_command_failed_ = true;
      InsertionResult failure{InsertionResult::Kind::kFailed};
      for (const InventoryNode& filter : filters_) failure.problems.push_back({filter.name, error.what()});
      return failure;
    }
  }

  InsertionResult verify_insertion(Prober& prober, const TrafficSample& baseline) {
    RouteStates expected_routes;
    for (const InventoryNode& filter : filters_) expected_routes[filter.name] = RouteState::kInPath;
    std::optional<InsertionResult> result;
    while (!result) result = check_effect(prober, baseline, expected_routes);
    if (result->kind == InsertionResult::Kind::kFailed) return *result;
    // Last, because `watch` may have ejected a filter and thereby restored the connections.
    const RouteStates routes = try_read_routes(routes_);
    std::vector<NodeProblem> problems;
    for (const InventoryNode& filter : filters_) {
      const RouteState state = get_route_state(routes, filter.name);
      const bool is_missing = routes_.has_router_state()
                                  ? state != RouteState::kInPath && state != RouteState::kUnknown
                                  : state == RouteState::kEjected;
      if (is_missing) problems.push_back({filter.name, fmt::format("its route is {}", get_name(state))});
    }
    return problems.empty() ? *result : InsertionResult{InsertionResult::Kind::kFailed, "", problems};
  }

  // Empty if an emergency rotation has replaced the keys, and so the probes must start over.
  std::optional<InsertionResult> check_effect(Prober& prober, const TrafficSample& baseline,
                                              const RouteStates& routes) {
    InsertionCheck check(baseline, get_monotonic_ms());
    prober.get_monitor().restart_coverage(get_monotonic_ms());
    // Discards the traffic during the command.
    prober.update(poller_.poll_nodes(master_, 0, kProbePollTimeoutMs), routes);
    while (true) {
      const FleetView& view = poller_.poll_nodes(master_, kProbePollIntervalMs, kProbePollTimeoutMs);
      std::optional<InsertionResult> result = check.update(view, prober.update(view, routes));
      if (reload_master_copy()) {
        sleep_ms(kKeyringPropagationMs);
        return std::nullopt;
      }
      if (result) return result;
    }
  }

  // Returns whether the active key is gone.
  bool reload_master_copy() try {
    const Keyring previous = std::exchange(master_, read_keyring_file(flags_.fleet.keyring_path));
    return std::ranges::none_of(
        master_.keys, [&](const auto& key) { return key.secret == previous.get_active_key().secret; });
  } catch (const InputError&) {
    return false;  // no reason to undo the insertion
  }

  RouteStates try_read_routes(const Routes& routes) const {
    try {
      return routes.read_states(filters_);
    } catch (const std::runtime_error& error) {
      log_warning("cannot read the routes: {}", error.what());
      return {};
    }
  }

  // A filter that was in the path before stays, unless there was no other and it is at fault.
  bool undo_insertion(std::span<const NodeProblem> problems) {
    if (new_filters_.empty() && !has_command_failed_) {
      std::ranges::copy_if(filters_, std::back_inserter(new_filters_), [&](const InventoryNode& filter) {
        return std::ranges::count(problems, filter.name, &NodeProblem::name) != 0;
      });
    }
    try {
      if (inventory_.remove_command.empty()) throw std::runtime_error("the inventory has no remove_command");
      if (!new_filters_.empty()) routes_.remove_filters(new_filters_);
      return true;
    } catch (const std::runtime_error& error) {
      log_warning("cannot undo the insertion: {}", error.what());
      return false;
    }
  }

  void print_success(const std::optional<InsertionResult>& result) const {
    fmt::print("All {} nodes passed the checks. {} {}.\n", inventory_.nodes.size(),
               result ? "Inserted" : "Would insert", fmt::join(get_node_names(filters_), ", "));
    if (!result) return;
    fmt::print(
        "{}: {}.\n",
        result->kind == InsertionResult::Kind::kVerified ? "Verified" : "Could not verify the insertion",
        result->explanation);
  }

  const RouteFlags& flags_;
  const bool is_dry_run_;
  const Inventory inventory_;
  Keyring master_;
  const std::vector<InventoryNode> filters_ = select_filters(inventory_.nodes);
  const Routes routes_{inventory_};
  FleetPoller poller_{inventory_.nodes};
  std::vector<InventoryNode> new_filters_;
  bool has_command_failed_ = false;
  std::future<RouteStates> pending_read_;  // its destructor waits
};

}  // namespace

void add_insert_command(CLI::App& app) {
  const auto flags = std::make_shared<RouteFlags>();
  CLI::App& command =
      *app.add_subcommand("insert", "Check every node, route traffic through the filters, and verify it");
  flags->add_flags(command, "Announces the route (default: the inventory's insert_command)");
  const CLI::Option* dry_run = command.add_flag("--dry-run")->description("Only check the nodes");
  command.callback([flags, dry_run] {
    if (!Insertion(*flags, dry_run->count() > 0).run()) throw CLI::RuntimeError(kExitFailure);
  });
}

}  // namespace syntick
