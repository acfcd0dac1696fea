// The parts of a node's /status that the operator's commands use.
#pragma once

#include "fleet/inventory.hpp"
#include "fleet/node_report.hpp"

namespace syntick {

template <class Value>
struct Traffic {
  Value syns{};             // for a protected service, answered or not
  Value shed_syns{};        // refused under overload
  Value completions{};      // with a valid cookie
  Value drops{};            // shed or malformed
  Value service_packets{};  // all but those for other addresses and ports, such as the router's probes
};

struct NodeStatus {
  InventoryNode node;
  NodeReport report;
  bool is_filter = false;
  bool is_ready = false;
  std::vector<std::string> readiness_problems{};
  std::vector<std::string> services{};  // sorted
  Traffic<uint64_t> counts{};

  bool has_reply() const { return report.error.empty(); }
};

// Fills `status` from the body of a reply. Throws if it is not a node's status.
void parse_status_body(std::string_view body, NodeStatus& status);

// Packets per second. Empty if a reply is missing or the node restarted in between.
std::optional<Traffic<double>> compute_rates(const NodeStatus& earlier, const NodeStatus& later);

std::vector<NodeReport> get_reports(std::span<const NodeStatus> statuses);

}  // namespace syntick
