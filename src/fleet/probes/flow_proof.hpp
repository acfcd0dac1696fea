// Proves that an insertion moves no flow: each filter relays the SYNs of flows whose servers the probes have
// shown, and they must reach the same servers. journal/flow-proof.md has the alternatives.
#pragma once

#include <functional>

#include "fleet/probes/probe_monitor.hpp"

namespace syntick {

inline constexpr std::string_view kMovedFlowAdvice =
    "Set `peer` on every server, or make the router hash the 5-tuple alone, without the ingress port";

// A server resets the segments of another server's session, unless it has that server's feed.
bool is_flow_proof_needed(const FleetView& view, size_t excluded_server_count);

// The FlowProof::Relay of a real fleet.
std::string relay_probe_syns(const InventoryNode& filter, std::span<const Segment> syns);

class FlowProof {
 public:
  // Has a filter send `syns` to the router. Returns why it cannot, or an empty string.
  using Relay = std::function<std::string(const InventoryNode& filter, std::span<const Segment> syns)>;

  // The indexes are those of the statuses, for the filters that are not in the path yet.
  FlowProof(std::span<const size_t> filter_indexes, Relay relay, int64_t start_ms);
  // Uses no probe that was sent before `start_ms`.
  void ignore_earlier_probes() { min_probe_ms_ = start_ms_; }

  // Call after each poll and update of `monitor`. Returns nothing until it has ended, and then the filters
  // that would move flows or could not be tested.
  std::optional<std::vector<NodeProblem>> update(const FleetView& view, const ProbeMonitor& monitor);

 private:
  struct KnownFlow {
    Flow flow;
    size_t server_index;
  };
  // One filter and address family, since a router has a hash for each.
  struct Comparison {
    size_t filter_index;
    bool is_ipv4;
    std::map<size_t, bool> is_moved{};  // by flow index, once a relayed SYN has reached a server
    std::string relay_error{};
  };
  struct RelayedSyn {
    size_t comparison_index;
    size_t flow_index;
  };

  size_t count_steps() const;
  void add_flows(const ProbeHistory& history);
  void read_records(const FleetView& view);
  void relay_syns(const FleetView& view, size_t comparison_index);
  std::string describe_gap(const Comparison& comparison, const ProbeDiagnosis& probes) const;

  Relay relay_;
  int64_t start_ms_;
  int64_t min_probe_ms_ = kNeverMs;
  int64_t progress_ms_ = start_ms_;  // the timeout runs from the last flow that was found or compared
  std::vector<KnownFlow> flows_[2];  // by is_ipv4
  bool has_nat_ = false;
  std::vector<Comparison> comparisons_;
  std::map<uint64_t, RelayedSyn> relayed_syns_;  // by probe id
};

}  // namespace syntick
