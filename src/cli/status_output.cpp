#include "cli/status_output.hpp"

#include <cmath>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/fleet_flags.hpp"
#include "fleet/status/floods.hpp"

namespace syntick {
namespace {

nlohmann::json build_node_json(const StatusReport& report, size_t index) {
  const FleetView& view = report.view;
  const NodeStatus& status = view.statuses[index];
  nlohmann::json json = {{"name", status.node.name},
                         {"role", status.node.get_role_name()},
                         {"admin", status.node.admin},
                         {"reachable", status.has_reply()},
                         {"authenticated", status.report.is_authenticated()},
                         {"ready", status.is_ready},
                         {"services", status.services},
                         {"keyring", nullptr},
                         {"clock_offset_ms", nullptr},
                         {"clock_margin_ms", nullptr},
                         {"rates", nullptr}};
  if (status.node.is_filter) json["route"] = get_name(report.routes.at(status.node.name));
  if (status.node.is_filter) json["can_screen"] = status.can_screen;
  if (status.has_reply()) {
    json["keyring"] = status.report.keyring;
    json["clock_offset_ms"] = status.report.get_clock_offset_ms();
  }
  if (const auto margin_ms = view.health.clock_margins_ms[index]) json["clock_margin_ms"] = *margin_ms;
  if (const auto& rates = view.rates[index]) {
    json["rates"] = {{"syns", rates->syns},
                     {"completions", rates->completions},
                     {"connections", rates->connections_opened},
                     {"drops", rates->drops}};
    for (size_t denial = 0; status.node.is_filter && denial < kDenialNames.size(); ++denial)
      json["rates"][kDenialNames[denial]] = rates->denials[denial];
  }
  return json;
}

using Row = std::array<std::string, 11>;
constexpr size_t kFirstNumericColumn = 4;

std::string format_seconds(int64_t milliseconds, bool has_sign) {
  const double seconds = static_cast<double>(milliseconds) / 1000;
  return has_sign ? fmt::format("{:+.3f}", seconds) : fmt::format("{:.3f}", seconds);
}

Row make_row(const FleetView& view, size_t index) {
  const NodeStatus& status = view.statuses[index];
  Row row{status.node.name, status.node.get_role_name(), "no reply", "-", "-", "-", "-", "-", "-", "-", "-"};
  if (!status.has_reply()) return row;
  auto& [name, role, ready, key, generation, offset, margin, syns, completions, connections, drops] = row;
  ready = status.is_ready ? "yes" : "no";
  if (const KeyReport* active_key = status.report.keyring.find_active_key()) {
    key = format_fingerprint(active_key->fingerprint);
    generation = std::to_string(status.report.keyring.generation);
  }
  offset = format_seconds(status.report.get_clock_offset_ms(), true);
  if (const auto margin_ms = view.health.clock_margins_ms[index]) margin = format_seconds(*margin_ms, false);
  if (const auto& rates = view.rates[index]) {
    syns = fmt::format("{:.0f}", rates->syns);
    completions = fmt::format("{:.0f}", rates->completions);
    if (!status.node.is_filter) connections = fmt::format("{:.0f}", rates->connections_opened);
    drops = fmt::format("{:.0f}", rates->drops);
  }
  return row;
}

std::string format_table(const FleetView& view) {
  std::vector<Row> rows{{"NODE", "ROLE", "READY", "ACTIVE KEY", "GEN", "OFFSET s", "MARGIN s", "SYN/s",
                         "COMPLETION/s", "OPEN/s", "DROP/s"}};
  for (size_t index = 0; index < view.statuses.size(); ++index) rows.push_back(make_row(view, index));
  std::array<size_t, std::tuple_size_v<Row>> widths{};
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += column < kFirstNumericColumn ? fmt::format("{:<{}}", row[column], widths[column])
                                           : fmt::format("{:>{}}", row[column], widths[column]);
      text += column + 1 < row.size() ? "  " : "\n";
    }
  }
  return text;
}

std::string describe_filters(const RouteStates& routes) {
  constexpr std::string_view kDescriptions[] = {"unknown, with no traffic to judge by",
                                                "in the path",
                                                "ejected as unfit",
                                                "not in the path (removed)",
                                                "not in the path",
                                                "not in the path",
                                                "idle until a flood"};
  std::map<RouteState, std::vector<std::string_view>> names_by_state;
  for (const auto& [name, state] : routes) names_by_state[state].push_back(name);
  std::vector<std::string> parts;
  for (const auto& [state, names] : names_by_state) {
    parts.push_back(fmt::format("{} {} {}", fmt::join(names, ", "), names.size() == 1 ? "is" : "are",
                                kDescriptions[static_cast<size_t>(state)]));
  }
  return parts.empty() ? "none in the inventory" : fmt::to_string(fmt::join(parts, "; "));
}

std::string describe_floods(const FleetView& view) {
  std::vector<std::string> parts;
  for (const Flood& flood : list_fleet_floods(view.statuses)) {
    parts.push_back(
        fmt::format("{}, {} packets/s (peak {})", describe_flood(flood), flood.rate, flood.peak_rate));
  }
  const auto unknown_count = std::ranges::count_if(
      view.statuses, [](const NodeStatus& status) { return !status.report.is_authenticated(); });
  if (unknown_count == std::ssize(view.statuses)) return "unknown; no node reports floods";
  const std::string text = parts.empty() ? "none" : fmt::to_string(fmt::join(parts, ";\n         "));
  return unknown_count == 0 ? text
                            : fmt::format("{}; {} of {} nodes do not report floods", text, unknown_count,
                                          view.statuses.size());
}

// A whole line, or nothing.
std::string format_denial_line(const FleetView& view) {
  Denials<uint64_t> totals{};
  for (const auto& rates : view.rates) {
    for (size_t index = 0; rates && index < totals.size(); ++index)
      totals[index] += static_cast<uint64_t>(std::ceil(rates->denials[index]));
  }
  return totals == Denials<uint64_t>{} ? ""
                                       : fmt::format("Dropped: per second, {}.\n", describe_denials(totals));
}

std::string describe_players(const PlayerAccess& players) {
  const std::string rate = fmt::format("the servers open {:.0f} connections/s", players.connection_rate);
  switch (players.state) {
    case PlayerAccess::State::kConnecting:
      return "getting in; " + rate;
    case PlayerAccess::State::kFailing:
      return players.has_open_path ? "some are NOT getting in; " + rate
                                   : "NOT getting in; no connection opens";
    case PlayerAccess::State::kUnconfirmed:
      return "none got in; SYNs arrive, but no connection opens";
    case PlayerAccess::State::kIdle:
      break;
  }
  return "no attempt to connect was seen";
}

std::string format_verdict(const StatusReport& report) {
  const FleetView& view = report.view;
  std::string text;
  if (const auto warnings = view.health.get_warnings(); !warnings.empty()) {
    text += "Warnings:\n" + format_problems(warnings);
  }
  if (report.is_healthy()) {
    const std::string agreement =
        fmt::format("{} nodes accept each other's cookies (generation {}, phase {})", view.statuses.size(),
                    view.master.generation, get_name(view.master.get_phase()));
    return text + (report.is_verified() ? fmt::format("OK: all {}.\n", agreement)
                                        : fmt::format("By their own reports, all {}.\nNot verified: {}.\n",
                                                      agreement, report.probe_gaps));
  }
  const double share = view.health.share_at_risk;
  text += share > 0 ? fmt::format("AT RISK ({:.1f}% of players):\n", share * 100) : "AT RISK:\n";
  return text + format_problems(view.health.get_problems(Severity::kPromiseAtRisk));
}

}  // namespace

nlohmann::json build_status_json(const StatusReport& report) {
  const FleetView& view = report.view;
  nlohmann::json json = {
      {"healthy", report.is_healthy()},
      {"verified", report.is_verified()},
      {"unverified_reason", report.probe_gaps.empty() ? nlohmann::json() : nlohmann::json(report.probe_gaps)},
      {"generation", view.master.generation},
      {"phase", get_name(view.master.get_phase())},
      {"share_at_risk", view.health.share_at_risk},
      {"floods", list_fleet_floods(view.statuses)},
      {"players", get_name(report.players.state)},
      {"connection_rate", report.players.connection_rate},
      {"nodes", nlohmann::json::array()},
      {"problems", view.health.get_problems(Severity::kPromiseAtRisk)},
      {"warnings", view.health.get_warnings()}};
  for (size_t index = 0; index < view.statuses.size(); ++index)
    json["nodes"].push_back(build_node_json(report, index));
  return json;
}

std::string format_status(const StatusReport& report) {
  return fmt::format("{}\nFilters: {}.\nFlood:   {}.\n{}Players: {}.\n{}", format_table(report.view),
                     describe_filters(report.routes), describe_floods(report.view),
                     format_denial_line(report.view), describe_players(report.players),
                     format_verdict(report));
}

}  // namespace syntick
