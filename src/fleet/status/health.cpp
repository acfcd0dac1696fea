#include "fleet/status/health.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <set>

#include <fmt/format.h>

namespace syntick {
namespace {

using Services = std::vector<std::string>;

constexpr int64_t kMaxInternetMss = 1460;
constexpr double kMinReportedShedShare = 0.01;
// A client sends two SYNs in its first 3 s, so beyond this share more than 1% of handshakes take longer.
constexpr double kMaxSafeShedShare = 0.1;

bool accepts_key(const NodeReport& report, Fingerprint fingerprint) {
  return report.is_authenticated_by(fingerprint) && report.keyring.has_valid_key(fingerprint);
}

// What the authenticated nodes have in common, against which each node is compared.
class FleetBaseline {
 public:
  FleetBaseline(const Keyring& master, std::span<const NodeStatus> statuses)
      : master_(master), statuses_(statuses) {
    std::map<Services, size_t> service_counts;
    for (const NodeStatus& status : statuses) {
      if (!status.report.is_authenticated()) continue;
      ++service_counts[status.services];
      if (!status.is_filter) ++server_counts_[status.services];
      if (service_counts[status.services] > service_counts[services_]) services_ = status.services;
      if (const auto key = find_issuing_key(status.report)) issuing_keys_.insert(*key);
    }
    for (NodeProblem& outlier : find_clock_outliers(get_reports(statuses), master.get_max_clock_skew_ms())) {
      clock_problems_[outlier.name] = std::move(outlier.reason);
    }
  }

  std::vector<Finding> assess_node(const NodeStatus& status) const {
    std::vector<Finding> findings;
    const auto add_finding = [&](Severity severity, std::optional<std::string> reason) {
      if (reason) findings.push_back({{status.node.name, std::move(*reason)}, severity});
    };
    if (status.is_withdrawn()) {
      add_finding(Severity::kWarning, "does not reply, and the router has withdrawn it");
      return findings;
    }
    add_finding(Severity::kPlayersAtRisk, find_authentication_problem(master_, status.report));
    if (!findings.empty()) return findings;
    add_finding(Severity::kPlayersAtRisk, find_configuration_problem(status));
    if (findings.empty() && status.services != services_) {
      add_finding(Severity::kWarning, describe_services(status));
    }
    add_finding(Severity::kPlayersAtRisk, find_revision_problem(status));
    add_finding(Severity::kPlayersAtRisk, find_mtu_problem(status));
    add_finding(Severity::kPlayersAtRisk, find_key_problem(status.report));
    if (const auto clock = clock_problems_.find(status.node.name); clock != clock_problems_.end()) {
      add_finding(Severity::kPlayersAtRisk, clock->second);
    }
    if (status.is_draining) {
      // No new player depends on it.
      for (Finding& finding : findings) finding.severity = Severity::kWarning;
      add_finding(Severity::kWarning, "is draining, so it takes no new connection");
    }
    for (const std::string& problem : status.directory_problems) add_finding(Severity::kWarning, problem);
    const KeyringReport& keyring = status.report.keyring;
    if (keyring.generation != master_.generation) {
      const bool is_stale = keeps_retired_key(keyring);
      add_finding(
          is_stale ? Severity::kPromiseAtRisk : Severity::kWarning,
          fmt::format("has generation {}, the master copy has {}{}", keyring.generation, master_.generation,
                      is_stale ? "; it accepts the retired key without expiry" : ""));
    }
    if (!keyring.read_error.empty()) {
      add_finding(Severity::kWarning, fmt::format("last read its keyring source {} s ago: {}",
                                                  keyring.last_read_age_ms / 1000, keyring.read_error));
    }
    return findings;
  }

 private:
  std::optional<std::string> find_configuration_problem(const NodeStatus& status) const {
    if (status.is_filter != status.node.is_filter) {
      return fmt::format("is not a {}, as the inventory says", status.node.get_role_name());
    }
    if (!status.is_ready) return fmt::format("is not ready: {}", fmt::join(status.readiness_problems, "; "));
    return lacks_common_service(status) ? std::optional(describe_services(status)) : std::nullopt;
  }

  // A filter must answer for no service that a server lacks; a server may be ahead, which is how a service is
  // added. The filter is at fault if it is ahead of most servers.
  bool lacks_common_service(const NodeStatus& status) const {
    if (status.is_filter) return is_ahead_of_servers(status);
    return std::ranges::any_of(statuses_, [&](const NodeStatus& filter) {
      return filter.is_filter && filter.report.is_authenticated() &&
             find_uncovered_service(filter.services, status.services) && !is_ahead_of_servers(filter);
    });
  }

  bool is_ahead_of_servers(const NodeStatus& filter) const {
    int64_t balance = 0;
    for (const auto& [services, count] : server_counts_) {
      balance += find_uncovered_service(filter.services, services) ? count : -count;
    }
    return balance > 0;
  }

  std::string describe_services(const NodeStatus& status) const {
    if (status.services == services_) {
      return status.is_filter ? "answers for a service that most servers lack"
                              : "lacks a service for which a filter answers";
    }
    return fmt::format("protects {}, but most nodes protect {}", fmt::join(status.services, " "),
                       fmt::join(services_, " "));
  }

  std::optional<std::string> find_revision_problem(const NodeStatus& status) const {
    if (!status.is_filter) return std::nullopt;
    for (const NodeStatus& server : statuses_) {
      if (server.is_filter || !server.report.is_authenticated()) continue;
      if (auto problem = find_revision_conflict(status, server)) return problem;
    }
    return std::nullopt;
  }

  // Linux negotiates a session's MSS from the server's MTU, and the filter's interface drops larger frames.
  std::optional<std::string> find_mtu_problem(const NodeStatus& status) const {
    if (!status.is_filter || !status.max_mss) return std::nullopt;
    for (const NodeStatus& server : statuses_) {
      if (server.is_filter || !server.report.is_authenticated()) continue;
      const int64_t mss = std::min(server.max_mss.value_or(0), kMaxInternetMss);
      if (*status.max_mss >= mss) continue;
      return fmt::format(
          "its MTU carries an MSS of at most {}, but sessions with {} use {}; raise its MTU, or lower the "
          "servers'",
          *status.max_mss, server.node.name, mss);
    }
    return std::nullopt;
  }

  // The node's active key, if the master copy allows issuing with it.
  std::optional<Fingerprint> find_issuing_key(const NodeReport& report) const {
    const KeyReport* key = report.keyring.find_active_key();
    if (key == nullptr || !accepts_key(report, key->fingerprint)) return std::nullopt;
    if (oldest_key_.expiry_unix_time_ms && key->fingerprint == oldest_key_.fingerprint) return std::nullopt;
    return key->fingerprint;
  }

  // Nodes one rotation step apart pass, so a stalled rotation does not prevent an insertion.
  std::optional<std::string> find_key_problem(const NodeReport& report) const {
    if (!find_issuing_key(report))
      return "issues cookies with a key that the master copy has retired or lacks";
    for (const Fingerprint fingerprint : issuing_keys_) {
      if (accepts_key(report, fingerprint)) continue;
      return fmt::format("refuses key {}, with which other nodes issue cookies",
                         format_fingerprint(fingerprint));
    }
    return std::nullopt;
  }

  bool keeps_retired_key(const KeyringReport& keyring) const {
    const RotationPhase phase = master_.get_phase();
    // Until the expiry, every node accepts that key.
    const bool has_expired = keyring.unix_time_ms >= oldest_key_.expiry_unix_time_ms.value_or(0);
    return keyring.generation < master_.generation && has_expired &&
           (phase == RotationPhase::kRetired || phase == RotationPhase::kStable) &&
           std::ranges::any_of(
               keyring.keys,
               [](const KeyReport& key) {
                 return key.role == KeyRole::kPrevious && !key.expiry_unix_time_ms;
               });
  }

  const Keyring& master_;
  const std::span<const NodeStatus> statuses_;
  const KeyReport oldest_key_ = make_key_report(master_.keys.front());
  Services services_;  // of most nodes
  std::map<Services, int64_t> server_counts_;
  std::set<Fingerprint> issuing_keys_;
  std::map<std::string, std::string> clock_problems_;
};

std::vector<std::optional<int64_t>> compute_clock_margins(std::span<const NodeStatus> statuses,
                                                          int64_t max_skew_ms) {
  int64_t min_offset_ms = std::numeric_limits<int64_t>::max();
  int64_t max_offset_ms = std::numeric_limits<int64_t>::min();
  for (const NodeStatus& status : statuses) {
    if (!status.report.is_authenticated()) continue;
    min_offset_ms = std::min(min_offset_ms, status.report.get_clock_offset_ms());
    max_offset_ms = std::max(max_offset_ms, status.report.get_clock_offset_ms());
  }
  std::vector<std::optional<int64_t>> margins(statuses.size());
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (!statuses[index].report.is_authenticated()) continue;
    const int64_t offset_ms = statuses[index].report.get_clock_offset_ms();
    margins[index] = max_skew_ms - std::max(max_offset_ms - offset_ms, offset_ms - min_offset_ms);
  }
  return margins;
}

struct RoleTally {
  double node_count = 0;
  double healthy_node_count = 0;

  double get_healthy_share() const { return node_count == 0 ? 1 : healthy_node_count / node_count; }
};

}  // namespace

std::vector<NodeProblem> FleetHealth::get_problems(Severity min_severity) const {
  std::vector<NodeProblem> problems;
  for (const Finding& finding : findings) {
    if (finding.severity >= min_severity) problems.push_back(finding.problem);
  }
  return problems;
}

std::vector<NodeProblem> FleetHealth::get_warnings() const {
  std::vector<NodeProblem> warnings;
  for (const Finding& finding : findings) {
    if (finding.severity == Severity::kWarning) warnings.push_back(finding.problem);
  }
  return warnings;
}

FleetHealth assess_fleet(const Keyring& master, std::span<const NodeStatus> statuses,
                         const RouteStates& routes) {
  const FleetBaseline baseline(master, statuses);
  FleetHealth health;
  RoleTally filters;
  RoleTally servers;
  for (const NodeStatus& status : statuses) {
    std::vector<Finding> findings = baseline.assess_node(status);
    const FilterVerdict& verdict =
        health.filter_verdicts.emplace_back(assess_filter(master, status, statuses));
    const auto is_healthy = [&] {
      return std::ranges::count(findings, Severity::kPlayersAtRisk, &Finding::severity) == 0;
    };
    if (verdict.compatibility == Compatibility::kIncompatible && is_healthy()) {
      findings.push_back({{status.node.name, verdict.reason}, Severity::kPlayersAtRisk});
    }
    const RouteState route = get_route_state(routes, status.node.name);
    if (route != RouteState::kInPath && route != RouteState::kUnknown) {
      // No player crosses it, but the fleet lacks its protection.
      for (Finding& finding : findings)
        finding.severity = std::min(finding.severity, Severity::kPromiseAtRisk);
      if (route == RouteState::kAbsent && status.is_on_standby)
        findings.push_back({{status.node.name, "is on standby but not in the path; run `syntick insert`"},
                            Severity::kWarning});
    } else if (!status.is_withdrawn()) {
      RoleTally& tally = status.node.is_filter ? filters : servers;
      ++tally.node_count;
      if (is_healthy()) ++tally.healthy_node_count;
    }
    std::ranges::copy(findings, std::back_inserter(health.findings));
  }
  health.share_at_risk = 1 - filters.get_healthy_share() * servers.get_healthy_share();
  health.clock_margins_ms = compute_clock_margins(statuses, master.get_max_clock_skew_ms());
  return health;
}

std::optional<Finding> assess_shedding(const InventoryNode& node, const Traffic<double>& rates) {
  if (rates.shed_syns <= kMinReportedShedShare * rates.syns) return std::nullopt;
  const double share = rates.shed_syns / rates.syns;
  return Finding{{node.name, fmt::format("sheds {:.0f}% of its SYNs, real players' among them", share * 100)},
                 share > kMaxSafeShedShare ? Severity::kPromiseAtRisk : Severity::kWarning};
}

}  // namespace syntick
