// Keeps knowing for which filters a change of the route ends no session, because a flood leaves no time for a
// proof. Pure.
#pragma once

#include <set>

#include "fleet/probes/flow_proof.hpp"

namespace syntick {

struct FlowVerdicts {
  std::set<std::string> safe_names{};
  std::map<std::string, std::string> problems{};  // by filter name; the others have no verdict yet
};

class FlowSafety {
 public:
  FlowSafety(const Inventory& inventory, FlowProof::Relay relay)
      : has_stable_flow_hash_(inventory.has_stable_flow_hash), relay_(std::move(relay)) {}

  // Call after each poll and update of `monitor`.
  FlowVerdicts update(const FleetView& view, const RouteStates& routes, const ProbeMonitor& monitor);

 private:
  struct Evidence {
    int64_t expiry_ms = kNeverMs;
    bool is_proven = false;  // by the latest proof
    std::string problem{};
  };

  void continue_proof(const FleetView& view, std::vector<size_t> filter_indexes, const ProbeMonitor& monitor);

  bool has_stable_flow_hash_;
  FlowProof::Relay relay_;
  std::map<std::string, Evidence> evidence_;  // by filter name
  std::optional<FlowProof> proof_;
  std::vector<size_t> proof_indexes_;
  int64_t next_proof_ms_ = kNeverMs;
};

}  // namespace syntick
