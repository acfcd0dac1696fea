#include <unistd.h>

#include <thread>

#include <fmt/core.h>

#include "base/errors.hpp"
#include "base/json.hpp"
#include "cli/commands.hpp"
#include "cli/fleet_flags.hpp"
#include "fleet/health.hpp"
#include "fleet/status_client.hpp"
#include "keyring/file.hpp"

namespace syntick {
namespace {

constexpr std::chrono::milliseconds kRateInterval{250};
constexpr std::chrono::milliseconds kWatchInterval{1000};

struct FleetView {
  Keyring master;
  std::vector<NodeStatus> statuses;
  std::vector<std::optional<Traffic<double>>> rates;  // indexed like statuses
  FleetHealth health;

  bool is_healthy() const { return health.get_problems(Severity::kPromiseAtRisk).empty(); }
};

FleetView fetch_view(Keyring master, const Inventory& inventory, std::span<const NodeStatus> earlier) {
  FleetView view;
  view.statuses = fetch_statuses(inventory.nodes, derive_status_keys(master));
  view.health = assess_fleet(master, view.statuses);
  for (size_t index = 0; index < earlier.size(); ++index) {
    const auto& rates = view.rates.emplace_back(compute_rates(earlier[index], view.statuses[index]));
    if (!rates) continue;
    if (const auto finding = assess_shedding(inventory.nodes[index], *rates)) {
      view.health.findings.push_back(*finding);
    }
  }
  view.master = std::move(master);
  return view;
}

nlohmann::json build_node_json(const FleetView& view, size_t index) {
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
  if (status.has_reply()) {
    json["keyring"] = status.report.keyring;
    json["clock_offset_ms"] = status.report.get_clock_offset_ms();
  }
  if (const auto margin_ms = view.health.clock_margins_ms[index]) json["clock_margin_ms"] = *margin_ms;
  if (const auto& rates = view.rates[index]) {
    json["rates"] = {{"syns", rates->syns}, {"completions", rates->completions}, {"drops", rates->drops}};
  }
  return json;
}

nlohmann::json build_json(const FleetView& view) {
  nlohmann::json json = {{"healthy", view.is_healthy()},
                         {"generation", view.master.generation},
                         {"phase", get_name(view.master.get_phase())},
                         {"share_at_risk", view.health.share_at_risk},
                         {"nodes", nlohmann::json::array()},
                         {"problems", view.health.get_problems(Severity::kPromiseAtRisk)},
                         {"warnings", view.health.get_warnings()}};
  for (size_t index = 0; index < view.statuses.size(); ++index)
    json["nodes"].push_back(build_node_json(view, index));
  return json;
}

using Row = std::array<std::string, 10>;
constexpr size_t kFirstNumericColumn = 4;

std::string format_seconds(int64_t milliseconds, bool has_sign) {
  const double seconds = static_cast<double>(milliseconds) / 1000;
  return has_sign ? fmt::format("{:+.3f}", seconds) : fmt::format("{:.3f}", seconds);
}

Row make_row(const FleetView& view, size_t index) {
  const NodeStatus& status = view.statuses[index];
  Row row{status.node.name, status.node.get_role_name(), "no reply", "-", "-", "-", "-", "-", "-", "-"};
  if (!status.has_reply()) return row;
  auto& [name, role, ready, key, generation, offset, margin, syns, completions, drops] = row;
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
    drops = fmt::format("{:.0f}", rates->drops);
  }
  return row;
}

std::string format_table(const FleetView& view) {
  std::vector<Row> rows{{"NODE", "ROLE", "READY", "ACTIVE KEY", "GEN", "OFFSET s", "MARGIN s", "SYN/s",
                         "COMPLETION/s", "DROP/s"}};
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

std::string format_verdict(const FleetView& view) {
  std::string text;
  if (const auto warnings = view.health.get_warnings(); !warnings.empty()) {
    text += "Warnings:\n" + format_problems(warnings);
  }
  if (view.is_healthy()) {
    return text + fmt::format("OK: all {} nodes accept each other's cookies (generation {}, phase {}).\n",
                              view.statuses.size(), view.master.generation,
                              get_name(view.master.get_phase()));
  }
  const double share = view.health.share_at_risk;
  text += share > 0 ? fmt::format("AT RISK ({:.1f}% of players):\n", share * 100) : "AT RISK:\n";
  return text + format_problems(view.health.get_problems(Severity::kPromiseAtRisk));
}

void run_status(const FleetFlags& flags, bool is_watching) {
  const Inventory inventory = flags.read_inventory();
  flags.read_master_copy();
  auto sample_time = std::chrono::steady_clock::now() + kRateInterval;
  std::vector<NodeStatus> earlier = fetch_statuses(inventory.nodes);
  const char* separator = isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "\n";
  while (true) {
    std::this_thread::sleep_until(sample_time);
    sample_time = std::chrono::steady_clock::now() + kWatchInterval;
    FleetView view = fetch_view(read_keyring_file(flags.keyring_path), inventory, earlier);
    if (flags.prints_json) {
      print_json_line(build_json(view));
    } else {
      fmt::print("{}{}\n{}", is_watching ? separator : "", format_table(view), format_verdict(view));
      std::fflush(stdout);
    }
    if (!is_watching && !view.is_healthy()) throw CLI::RuntimeError(kExitFailure);
    if (!is_watching) return;
    earlier = std::move(view.statuses);
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto flags = std::make_shared<FleetFlags>();
  CLI::App& command = *app.add_subcommand("status", "Show every node; exit with 1 if a promise is at risk");
  flags->add_keyring_flag(command);
  flags->add_inventory_flags(command);
  flags->add_json_flag(command);
  const CLI::Option* watch = command.add_flag("--watch")->description("Repeat every second");
  command.callback([flags, watch] { run_status(*flags, watch->count() > 0); });
}

}  // namespace syntick
