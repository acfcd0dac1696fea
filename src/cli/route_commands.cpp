// `syntick insert` and `syntick remove`. The router holds all state, so both are as idempotent as the
// operator's route commands.
#include <thread>

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/json.hpp"
#include "cli/commands.hpp"
#include "cli/fleet_flags.hpp"
#include "fleet/health.hpp"
#include "fleet/shell_command.hpp"
#include "fleet/status_client.hpp"

namespace syntick {
namespace {

constexpr std::chrono::milliseconds kDrainInterval{500};
constexpr int64_t kDefaultDrainTimeoutSeconds = 30;

struct RouteFlags {
  FleetFlags fleet;
  std::string route_command;
  bool is_dry_run = false;
  std::optional<int64_t> timeout_s;
};

struct RouteChange {
  std::string command;
  std::vector<InventoryNode> filters;
  std::vector<std::string> filter_names;

  void run_command() const {
    std::vector<std::string> addresses;
    for (const InventoryNode& filter : filters) addresses.push_back(filter.route_address);
    run_shell_command("the route command", command,
                      {{"SYNTICK_FILTERS", fmt::to_string(fmt::join(filter_names, " "))},
                       {"SYNTICK_FILTER_ADDRESSES", fmt::to_string(fmt::join(addresses, " "))}});
  }
};

RouteChange plan_route_change(const RouteFlags& flags, const Inventory& inventory,
                              const std::string& default_command, std::string_view inventory_key) {
  RouteChange change;
  change.command = flags.route_command.empty() ? default_command : flags.route_command;
  if (change.command.empty() && !flags.is_dry_run) {
    throw InputError(fmt::format("no route command; pass --route-command or set {} in {}", inventory_key,
                                 flags.fleet.inventory_path));
  }
  std::ranges::copy_if(inventory.nodes, std::back_inserter(change.filters), &InventoryNode::is_filter);
  change.filter_names = get_node_names(change.filters);
  if (change.filters.empty()) {
    throw InputError(fmt::format("{} has no filter that is not excluded", flags.fleet.inventory_path));
  }
  return change;
}

void run_insert(const RouteFlags& flags) {
  const Inventory inventory = flags.fleet.read_inventory();
  const RouteChange change = plan_route_change(flags, inventory, inventory.insert_command, "insert_command");
  const Keyring master = flags.fleet.read_master_copy();
  const FleetHealth health =
      assess_fleet(master, fetch_statuses(inventory.nodes, derive_status_keys(master)));
  const std::vector<NodeProblem> problems = health.get_problems(Severity::kPlayersAtRisk);
  const bool is_inserted = problems.empty() && !flags.is_dry_run;
  if (is_inserted) change.run_command();

  if (flags.fleet.prints_json) {
    print_json_line({{"safe", problems.empty()},
                     {"inserted", is_inserted},
                     {"filters", change.filter_names},
                     {"excluded", flags.fleet.excluded_names},
                     {"share_at_risk", health.share_at_risk},
                     {"problems", problems}});
  } else if (problems.empty()) {
    fmt::print("All {} nodes passed the checks. {} {}.\n", inventory.nodes.size(),
               is_inserted ? "Inserted" : "Would insert", fmt::join(change.filter_names, ", "));
  } else {
    fmt::print(
        "Not inserted: {:.1f}% of players would be at risk.\n{}"
        "Repair these nodes, or go ahead without them with --exclude NODE.\n",
        health.share_at_risk * 100, format_problems(problems));
  }
  if (!problems.empty()) throw CLI::RuntimeError(kExitFailure);
}

struct DrainState {
  std::vector<NodeProblem> busy_filters;
  std::vector<NodeProblem> unreachable_filters;  // do not block: removal is also the way out of a dead filter
};

DrainState compare_samples(std::span<const NodeStatus> earlier, std::span<const NodeStatus> later) {
  DrainState state;
  for (size_t index = 0; index < later.size(); ++index) {
    const NodeReport& report = later[index].report;
    const std::optional<Traffic<double>> rates = compute_rates(earlier[index], later[index]);
    if (!later[index].has_reply()) {
      state.unreachable_filters.push_back({report.name, "no status reply: " + report.error});
    } else if (!rates) {
      state.busy_filters.push_back({report.name, "has just started"});
    } else if (rates->service_packets > 0) {
      state.busy_filters.push_back(
          {report.name, fmt::format("still receives {:.0f} packets/s", rates->service_packets)});
    }
  }
  return state;
}

DrainState wait_for_drain(std::span<const InventoryNode> filters, int64_t timeout_s) {
  const int64_t deadline_ms = get_monotonic_ms() + timeout_s * 1000;
  std::vector<NodeStatus> earlier = fetch_statuses(filters);
  while (true) {
    std::this_thread::sleep_for(kDrainInterval);
    std::vector<NodeStatus> later = fetch_statuses(filters);
    DrainState state = compare_samples(earlier, later);
    if (state.busy_filters.empty() || get_monotonic_ms() >= deadline_ms) return state;
    earlier = std::move(later);
  }
}

void run_remove(const RouteFlags& flags) {
  const Inventory inventory = flags.fleet.read_inventory();
  const RouteChange change = plan_route_change(flags, inventory, inventory.remove_command, "remove_command");
  change.run_command();
  const DrainState state =
      wait_for_drain(change.filters, flags.timeout_s.value_or(kDefaultDrainTimeoutSeconds));

  if (flags.fleet.prints_json) {
    print_json_line({{"drained", state.busy_filters.empty()},
                     {"filters", change.filter_names},
                     {"problems", state.busy_filters},
                     {"warnings", state.unreachable_filters}});
  } else {
    fmt::print("Withdrew the route of {}. ", fmt::join(change.filter_names, ", "));
    if (!state.busy_filters.empty()) {
      fmt::print("Not drained; check the router before you stop a filter.\n{}",
                 format_problems(state.busy_filters));
    } else {
      fmt::print("{}.\n",
                 state.unreachable_filters.empty() ? "Drained" : "Not every filter could confirm the drain");
    }
    fmt::print("{}", format_problems(state.unreachable_filters));
  }
  if (!state.busy_filters.empty()) throw CLI::RuntimeError(kExitFailure);
}

void add_route_flags(CLI::App& command, RouteFlags& flags, const char* route_description) {
  flags.fleet.add_inventory_flags(command);
  flags.fleet.add_json_flag(command);
  command.add_option("--route-command", flags.route_command, route_description)->type_name("COMMAND");
}

}  // namespace

void add_insert_command(CLI::App& app) {
  const auto flags = std::make_shared<RouteFlags>();
  CLI::App& command =
      *app.add_subcommand("insert", "Check every node, then route traffic through the filters");
  flags->fleet.add_keyring_flag(command);
  add_route_flags(command, *flags, "Announces the route (default: the inventory's insert_command)");
  command.add_flag("--dry-run", flags->is_dry_run, "Only check the nodes");
  command.callback([flags] { run_insert(*flags); });
}

void add_remove_command(CLI::App& app) {
  const auto flags = std::make_shared<RouteFlags>();
  CLI::App& command = *app.add_subcommand("remove", "Withdraw the filters' route and wait until they drain");
  flags->fleet.add_keyring_flag(command);
  command.get_option("--keyring")
      ->description("Not read; accepted so that insert and remove take the same flags");
  add_route_flags(command, *flags, "Withdraws the route (default: the inventory's remove_command)");
  add_timeout_flag(command, flags->timeout_s, "Seconds to wait for the drain (default 30)");
  command.callback([flags] { run_remove(*flags); });
}

}  // namespace syntick
