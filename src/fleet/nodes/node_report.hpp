// A node's keyring report as the operator received it, and what several say about the fleet's clocks.
#pragma once

#include <span>

#include "keyring/report.hpp"

namespace syntick {

struct NodeReport {
  std::string name;
  std::string error{};  // why there is no reply; empty if there is one
  KeyringReport keyring{};
  std::vector<Fingerprint> authenticated_keys{};  // the master copy's keys whose MACs were correct
  // The operator's clock, which must not step within one set of reports. The node replied in between.
  int64_t request_time_ms = 0;
  int64_t reply_time_ms = 0;

  bool is_authenticated() const { return !authenticated_keys.empty(); }
  bool is_authenticated_by(Fingerprint fingerprint) const;
  // Bounds on the node's clock minus the operator's.
  int64_t get_min_clock_offset_ms() const { return keyring.unix_time_ms - reply_time_ms; }
  int64_t get_max_clock_offset_ms() const { return keyring.unix_time_ms - request_time_ms; }
  int64_t get_clock_offset_ms() const { return (get_min_clock_offset_ms() + get_max_clock_offset_ms()) / 2; }
};

struct NodeProblem {
  std::string name;
  std::string reason;
};

// Why `report` cannot be trusted to come from a member of `master`'s fleet, if it cannot.
std::optional<std::string> find_authentication_problem(const Keyring& master, const NodeReport& report);

// The authenticated nodes outside the largest group whose clocks may be within `max_skew_ms` of each other.
// Of equal groups, the one nearest the operator's clock counts as right.
std::vector<NodeProblem> find_clock_outliers(std::span<const NodeReport> reports, int64_t max_skew_ms);

}  // namespace syntick
