#include "fleet/rotation/exclusion.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "fleet/nodes/status_client.hpp"
#include "fleet/routes/routes.hpp"

namespace syntick {
namespace {

constexpr int64_t kExclusionSampleMs = 500;

// Empty if the route commands cannot tell.
std::optional<bool> query_is_routed(const Inventory& inventory, const InventoryNode& node) try {
  const RouteState state = get_route_state(Routes(inventory).read_states({&node, 1}), node.name);
  if (state == RouteState::kInPath) return true;
  // An absent filter may only be cut off, and then returns by itself. A command that knows only filters may
  // call any server absent.
  if (node.is_filter ? state != RouteState::kUnknown && state != RouteState::kAbsent
                     : state == RouteState::kWithdrawn) {
    return false;
  }
  return std::nullopt;
} catch (const std::runtime_error& error) {
  log_warning("cannot read the route of {}: {}", node.name, error.what());
  return std::nullopt;
}

// Nodes on a tunnel have no BPF program. Only a server on an interface reports a largest MSS.
bool is_tunnel_fleet(const Inventory& inventory) {
  std::vector<NodeStatus> servers = fetch_statuses(inventory.nodes);
  std::erase_if(servers,
                [](const NodeStatus& status) { return status.node.is_filter || !status.has_reply(); });
  return !servers.empty() &&
         std::ranges::none_of(servers, [](const NodeStatus& status) { return status.max_mss.has_value(); });
}

std::string describe_silent_node(const NodeStatus& status) {
  return fmt::format(
      "it does not reply ({}), but {}", status.report.error,
      status.node.is_filter
          ? "issues cookies with the old key until its key lease ends; start it, or run `syntick remove`"
          : "accepts the old key until its key lease ends, and never the new one; start it, or "
            "withdraw its route. If route_status_command cannot confirm that, delete it from the inventory");
}

}  // namespace

std::vector<NodeProblem> find_exclusion_problems(const Inventory& inventory) {
  const std::vector<InventoryNode>& nodes = inventory.excluded_nodes;
  if (nodes.empty()) return {};
  const std::vector<NodeStatus> earlier = fetch_statuses(nodes);
  sleep_ms(kExclusionSampleMs);
  const std::vector<NodeStatus> later = fetch_statuses(nodes);
  const bool has_key_leases = !is_tunnel_fleet(inventory);
  std::vector<NodeProblem> problems;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::string& name = nodes[index].name;
    const auto rates = compute_rates(earlier[index], later[index]);
    if (rates && rates->service_packets != 0) {
      problems.push_back({name, fmt::format("it receives {:.0f} packets/s; withdraw its route first",
                                            rates->service_packets)});
    } else if (const std::optional<bool> is_routed = query_is_routed(inventory, nodes[index])) {
      if (*is_routed) problems.push_back({name, "it is in the path; withdraw its route first"});
    } else if (!rates && has_key_leases) {
      problems.push_back({name, describe_silent_node((later[index].has_reply() ? earlier : later)[index])});
    }
  }
  return problems;
}

}  // namespace syntick
