// `syntick remove`: withdraws the route, then reports only what the router or a filter confirms.

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/json.hpp"
#include "base/log.hpp"
#include "cli/commands.hpp"
#include "cli/route_flags.hpp"
#include "fleet/routes/routes.hpp"
#include "fleet/status/poller.hpp"

namespace syntick {
namespace {

constexpr int64_t kDrainIntervalMs = 500;
constexpr int64_t kDefaultDrainTimeoutSeconds = 30;

struct DrainState {
  std::vector<NodeProblem> busy_filters;
  std::vector<NodeProblem> unconfirmed_filters;  // do not block: removal is also the way out of a dead filter
  bool is_confirmed_by_router = false;
};

class Removal {
 public:
  explicit Removal(const RouteFlags& flags)
      : flags_(flags), inventory_(flags.read_inventory(&Inventory::remove_command, "remove_command")) {}

  // Returns false if a filter is still in use at the timeout.
  bool run(int64_t timeout_s) {
    routes_.remove_filters(filters_);
    read_master_copy();  // second, because its file system may have stalled
    const int64_t deadline_ms = get_monotonic_ms() + timeout_s * 1000;
    poller_.poll_nodes(master_);
    DrainState state;
    do {
      state = check_filters(poller_.poll_nodes(master_, kDrainIntervalMs));
      if (state.busy_filters.empty()) check_router(state);
    } while (!state.busy_filters.empty() && get_monotonic_ms() < deadline_ms);
    print_state(state);
    return state.busy_filters.empty();
  }

 private:
  void read_master_copy() {
    try {
      master_ = flags_.fleet.read_master_copy();
    } catch (const InputError& error) {
      keyring_error_ = error.what();
    }
  }

  DrainState check_filters(const FleetView& view) const {
    DrainState state;
    for (size_t index = 0; index < filters_.size(); ++index) {
      const NodeStatus& status = view.statuses[index];
      const std::string& name = status.node.name;
      std::optional<std::string> problem = find_authentication_problem(master_, status.report);
      if (status.has_reply() && !keyring_error_.empty())
        problem = "cannot authenticate its reply: " + keyring_error_;
      if (!problem && !status.is_filter) problem = "is not a filter, as the inventory says";
      if (view.rates[index] && view.rates[index]->service_packets > 0) {
        state.busy_filters.push_back(
            {name, fmt::format("still receives {:.0f} packets/s", view.rates[index]->service_packets)});
      } else if (problem) {
        state.unconfirmed_filters.push_back({name, *problem});
      } else if (!view.traffic.counts[index]) {
        state.busy_filters.push_back({name, "has just started"});
      }
    }
    return state;
  }

  void check_router(DrainState& state) const {
    if (!routes_.has_router_state()) return;
    try {
      for (const auto& [name, route] : routes_.read_states(filters_)) {
        if (route == RouteState::kInPath)
          state.busy_filters.push_back({name, "the router still has its route"});
      }
      state.is_confirmed_by_router = state.busy_filters.empty();
    } catch (const std::runtime_error& error) {
      for (const InventoryNode& filter : filters_)
        state.unconfirmed_filters.push_back({filter.name, error.what()});
    }
  }

  void print_state(const DrainState& state) const {
    const bool is_drained = state.busy_filters.empty() && state.unconfirmed_filters.empty();
    if (flags_.fleet.prints_json) {
      print_json_line({{"drained", is_drained},
                       {"confirmed_by_router", state.is_confirmed_by_router},
                       {"filters", get_node_names(filters_)},
                       {"problems", state.busy_filters},
                       {"warnings", state.unconfirmed_filters}});
      return;
    }
    fmt::print("{} {}. {}.\n{}{}",
               state.is_confirmed_by_router ? "The router has no route to" : "Ran the route command for",
               fmt::join(get_node_names(filters_), ", "),
               is_drained                   ? "Drained"
               : state.busy_filters.empty() ? "Could not verify the drain"
                                            : "Not drained; check the router before you stop a filter",
               format_problems(state.busy_filters), format_problems(state.unconfirmed_filters));
  }

  const RouteFlags& flags_;
  const Inventory inventory_;
  const std::vector<InventoryNode> filters_ = select_filters(inventory_.nodes);
  const Routes routes_{inventory_};
  FleetPoller poller_{filters_};
  Keyring master_ = generate_keyring();  // authenticates no reply, if the master copy is unreadable
  std::string keyring_error_;
};

}  // namespace

void add_remove_command(CLI::App& app) {
  const auto flags = std::make_shared<RouteFlags>();
  const auto timeout_s = std::make_shared<std::optional<int64_t>>();
  CLI::App& command = *app.add_subcommand("remove", "Withdraw the filters' route and wait until they drain");
  flags->add_flags(command, "Withdraws the route (default: the inventory's remove_command)");
  add_timeout_flag(command, *timeout_s, "Seconds to wait for the drain (default 30)");
  command.callback([flags, timeout_s] {
    if (!Removal(*flags).run(timeout_s->value_or(kDefaultDrainTimeoutSeconds)))
      throw CLI::RuntimeError(kExitFailure);
  });
}

}  // namespace syntick
