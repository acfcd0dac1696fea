#include "fleet/nodes/node_report.hpp"

#include <algorithm>
#include <cstdlib>

#include <fmt/format.h>

namespace syntick {
namespace {

std::string format_fingerprints(const KeyringReport& keyring) {
  std::vector<std::string> names;
  for (const KeyReport& key : keyring.keys) names.push_back(format_fingerprint(key.fingerprint));
  return fmt::format("{}", fmt::join(names, " and "));
}

}  // namespace

bool NodeReport::is_authenticated_by(Fingerprint fingerprint) const {
  return std::ranges::count(authenticated_keys, fingerprint) != 0;
}

std::optional<std::string> find_authentication_problem(const Keyring& master, const NodeReport& report) {
  const KeyringReport& keyring = report.keyring;
  if (!report.error.empty()) return "no status reply: " + report.error;
  if (!keyring.is_loaded()) return "has no keyring: " + keyring.read_error;
  if (keyring.fleet_id != master.fleet_id) {
    return fmt::format("has fleet id {}, expected {}", keyring.fleet_id, master.fleet_id);
  }
  if (report.is_authenticated()) return std::nullopt;
  const auto is_in_master = [&](const KeyReport& key) {
    return std::ranges::any_of(master.keys, [&](const BaseKey& master_key) {
      return make_key_report(master_key).fingerprint == key.fingerprint;
    });
  };
  if (std::ranges::any_of(keyring.keys, is_in_master)) {
    return "its status reply has a wrong MAC: it is replayed, altered or from another address";
  }
  return fmt::format("holds key {} (generation {}), which is not in the master copy (generation {})",
                     format_fingerprints(keyring), keyring.generation, master.generation);
}

std::vector<NodeProblem> find_clock_outliers(std::span<const NodeReport> reports, int64_t max_skew_ms) {
  const auto is_in_group = [&](const NodeReport& report, int64_t lowest_offset_ms) {
    return report.is_authenticated() && report.get_max_clock_offset_ms() >= lowest_offset_ms &&
           report.get_min_clock_offset_ms() <= lowest_offset_ms + max_skew_ms;
  };
  std::pair<int64_t, int64_t> best_score{0, 0};  // group size, then nearness to the operator's clock
  int64_t best_offset_ms = 0;
  for (const NodeReport& lowest : reports) {
    if (!lowest.is_authenticated()) continue;
    const int64_t offset_ms = lowest.get_max_clock_offset_ms();
    const auto is_member = [&](const NodeReport& report) { return is_in_group(report, offset_ms); };
    const std::pair<int64_t, int64_t> score{std::ranges::count_if(reports, is_member), -std::abs(offset_ms)};
    if (score <= best_score) continue;
    best_score = score;
    best_offset_ms = offset_ms;
  }

  std::vector<NodeProblem> outliers;
  for (const NodeReport& report : reports) {
    if (!report.is_authenticated() || is_in_group(report, best_offset_ms)) continue;
    outliers.push_back(
        {report.name,
         fmt::format("its clock is {:+.1f} s from this machine's, which puts the fleet's clocks "
                     "more than max_clock_skew_s = {} apart",
                     static_cast<double>(report.get_clock_offset_ms()) / 1000, max_skew_ms / 1000)});
  }
  return outliers;
}

}  // namespace syntick
