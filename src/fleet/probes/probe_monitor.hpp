// Keeps the history of a command's probes, and plans the next ones. Has no clock or socket, so that a
// simulation can drive it.
#pragma once

#include "fleet/probes/probe_diagnosis.hpp"
#include "fleet/probes/probe_planner.hpp"

namespace syntick {

inline constexpr int64_t kProbePollIntervalMs = 250;
inline constexpr long kProbePollTimeoutMs = 500;
// In which a command that ends covers 600 servers.
inline constexpr int64_t kProbeCoverageTimeoutMs = 5000;
// The probes' TUN device needs the kernel's RTNL lock, which other programs may hold for seconds.
inline constexpr int64_t kMaxProbeStartMs = 15'000;

// Samples per second for each filter in the path.
enum class ProbeRate : uint16_t { kContinuous = 60, kAfterLosses = 120, kBrief = 300 };

// With what a probe is marked, so that the nodes recognize it.
struct ProbeCredentials {
  StatusKey key;         // the one that most nodes hold
  int64_t unix_time_ms;  // the fleet's, at the start of the poll
};

// Empty if no node that reports probes is authenticated.
std::optional<ProbeCredentials> select_probe_credentials(const FleetView& view);

class ProbeMonitor {
 public:
  // `probe_ports` are those of the port ranges on which the application listens.
  ProbeMonitor(ProbeRate rate, size_t excluded_server_count, std::vector<uint16_t> probe_ports)
      : rate_(rate), probe_ports_(std::move(probe_ports)) {
    history_.excluded_server_count = excluded_server_count;
  }

  // Call at `now_ms`, after each poll, with the same nodes. Returns what the ProbeClient is to send next.
  ProbePlan update(const FleetView& view, const RouteStates& routes, const ProbeProgress& progress,
                   int64_t now_ms);
  // Forgets which nodes the earlier probes covered, but not what they showed about this machine's path.
  void restart_coverage(int64_t now_ms);
  void set_rate(ProbeRate rate) { rate_ = rate; }

  const ProbeDiagnosis& get_diagnosis() const { return diagnosis_; }
  const ProbeHistory& get_history() const { return history_; }
  uint64_t get_success_count() const { return success_count_; }
  uint64_t get_failure_count() const { return failure_count_; }

 private:
  struct RepeatedFlow {
    int64_t start_ms = 0;
    std::vector<ProbeOutcome> outcomes{};
  };

  void update_services(const FleetView& view);
  void update_nodes(const FleetView& view, const RouteStates& routes);
  void update_players(const NodeStatus& status, ProbedNode& server) const;
  bool record_outcome(const FleetView& view, ProbeOutcome& outcome, ProbedService& service);
  void record_node_outcome(const ProbeOutcome& outcome, bool may_have_invalid_cookie);
  void record_repeat(const ProbeOutcome& outcome);
  void record_idle_control(const ProbeOutcome& control);
  void restart_path();
  void update_next_hops(const FleetView& view);
  void plan_repeats(std::span<const ProbeOutcome> outcomes, std::vector<ProbeRequest>& requests);
  std::optional<Endpoint> select_suspect_service() const;
  double compute_sample_rate(const FleetView& view) const;

  ProbeRate rate_;
  std::vector<uint16_t> probe_ports_;
  ProbeHistory history_;
  ConnectionProbePlanner planner_;
  std::map<uint64_t, RepeatedFlow> repeated_flows_;  // by the id of the lost sample
  int64_t coverage_start_ms_ = kNeverMs;
  int64_t first_delivery_ms_ = INT64_MAX;  // to any server
  std::vector<Address> next_hops_;
  ProbeDiagnosis diagnosis_;
  uint64_t success_count_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace syntick
