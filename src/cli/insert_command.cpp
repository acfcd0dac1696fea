// `syntick insert`: checks the nodes, changes the route, checks the effect, and undoes a failure.
#include <future>

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/json.hpp"
#include "base/log.hpp"
#include "cli/commands.hpp"
#include "cli/route_flags.hpp"
#include "fleet/probes/flow_proof.hpp"
#include "fleet/probes/insertion.hpp"
#include "fleet/probes/prober.hpp"
#include "fleet/routes/routes.hpp"
#include "fleet/status/poller.hpp"
#include "fleet/watch/watch.hpp"
#include "keyring/file.hpp"

namespace syntick {
namespace {

constexpr int64_t kBaselineIntervalMs = 500;
// An insertion under a flood waits for the proof, so it polls more often than other probes need.
constexpr int64_t kProofPollIntervalMs = 100;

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
    if (!routes_.has_router_state()) probe_silent_servers(view);
    const FleetHealth health = view.health;
    std::vector<NodeProblem> blockers = health.get_problems(Severity::kPlayersAtRisk);
    const bool has_unfit_node = !blockers.empty();
    if (!has_unfit_node) blockers = prepare_insertion(view);
    std::optional<InsertionResult> result;
    if (blockers.empty() && !is_dry_run_) result = insert_filters();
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
    } else if (!blockers.empty() && !has_unfit_node) {
      fmt::print(
          "Not inserted: a session that the router moves to another server would be reset.\n{}"
          "{}.\n"
          "If it does so and probes cannot prove it, set stable_flow_hash = true in the inventory.\n",
          format_problems(blockers), kMovedFlowAdvice);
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
  // A server that is off blocks nothing if the router sends it no flow. `view` is the poller's.
  void probe_silent_servers(const FleetView& view) {
    if (std::ranges::none_of(view.statuses, &NodeStatus::is_silent_server) || is_cut_off(view.statuses))
      return;
    Prober prober(inventory_, ProbeRate::kBrief);
    for (int64_t end_ms = get_monotonic_ms() + kProbeCoverageTimeoutMs; view.monotonic_ms < end_ms;) {
      const ProbeDiagnosis& probes = prober.update(view, {});
      if (probes.is_starting) end_ms = get_monotonic_ms() + kProbeCoverageTimeoutMs;
      const bool is_unrouted = probes.are_silent_servers_unrouted;
      if (!is_unrouted && probes.is_conclusive()) return;
      if (is_unrouted) poller_.withdraw_silent_servers();
      poller_.poll_nodes(master_, kProbePollIntervalMs, kProbePollTimeoutMs);
      if (is_unrouted) return;
    }
  }

  // Measures the traffic, and finds the filters that are not in the path yet. Returns those of them that may
  // move flows. `view` is the poller's.
  std::vector<NodeProblem> prepare_insertion(const FleetView& view) {
    const size_t excluded_server_count =
        inventory_.excluded_nodes.size() - select_filters(inventory_.excluded_nodes).size();
    const bool needs_proof =
        !inventory_.has_stable_flow_hash && is_flow_proof_needed(view, excluded_server_count);
    if (is_dry_run_ && !needs_proof) return {};
    prober_.emplace(inventory_, ProbeRate::kBrief).update(view, {});
    auto earlier_routes =
        std::async(std::launch::async, [this] { return try_read_routes(Routes(inventory_, true)); });
    prober_->update(poller_.poll_nodes(master_, kBaselineIntervalMs), {});
    baseline_ = view.traffic;
    // A slow router must not delay the protection.
    const bool has_routes = earlier_routes.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    const RouteStates routes = has_routes ? earlier_routes.get() : RouteStates();
    pending_read_ = std::move(earlier_routes);
    std::vector<size_t> unproven_indexes;
    for (size_t index = 0; index < view.statuses.size(); ++index) {
      const NodeStatus& status = view.statuses[index];
      if (!status.node.is_filter || view.is_in_path(index, routes)) continue;
      new_filters_.push_back(status.node);
      if (needs_proof && !status.is_tunnel) unproven_indexes.push_back(index);
    }
    FlowProof proof(unproven_indexes, relay_probe_syns, view.monotonic_ms);
    std::optional<std::vector<NodeProblem>> problems;
    while (!(problems = proof.update(view, prober_->get_monitor())))
      prober_->update(poller_.poll_nodes(master_, kProofPollIntervalMs, kProbePollTimeoutMs), {});
    if (has_routes || problems->empty()) return *problems;
    // A filter that is in the path already moves no flow.
    const RouteStates late_routes = pending_read_.get();
    const auto is_in_path = [&](const auto& node) {
      return get_route_state(late_routes, node.name) == RouteState::kInPath;
    };
    std::erase_if(new_filters_, is_in_path);
    std::erase_if(*problems, is_in_path);
    return *problems;
  }

  InsertionResult insert_filters() {
    try {
      routes_.insert_filters(filters_);
      return verify_insertion(*prober_, baseline_);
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
      const bool is_missing = state != RouteState::kInPath && state != RouteState::kUnknown;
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
    if (!routes.has_router_state()) return {};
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
  std::optional<Prober> prober_;
  TrafficSample baseline_;  // just before the route command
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
  const CLI::Option* dry_run =
      command.add_flag("--dry-run")->description("Only check the nodes, and that no flow would move");
  command.callback([flags, dry_run] {
    if (!Insertion(*flags, dry_run->count() > 0).run()) throw CLI::RuntimeError(kExitFailure);
  });
}

}  // namespace syntick
