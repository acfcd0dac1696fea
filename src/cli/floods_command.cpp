// `syntick floods`: prints the reports that `syntick watch` has stored.
#include <algorithm>

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "cli/commands.hpp"
#include "cli/fleet_flags.hpp"
#include "fleet/reports/report_file.hpp"

namespace syntick {
namespace {

std::string format_shares(std::span<const NamedShare> shares) {
  constexpr size_t kMaxShownCount = 5;
  std::vector<std::string> parts;
  for (const auto& [name, share] : shares.first(std::min(shares.size(), kMaxShownCount)))
    parts.push_back(fmt::format("{} ({:.1f}%)", name, 100 * share));
  return parts.empty() ? "none sampled" : fmt::to_string(fmt::join(parts, "; "));
}

std::string describe_flood_time(const FloodReport& report) {
  const char* state = report.has_ended ? ""
                      : get_unix_time_ms() - report.end_unix_time_ms <= kMaxFloodGapMs
                          ? " so far"
                          : " or more (`watch` stopped)";
  return fmt::format("{:%F %T} UTC, {} s{}",
                     fmt::gmtime(std::clamp<int64_t>(report.start_unix_time_ms / 1000, 0, UINT32_MAX)),
                     (report.end_unix_time_ms - report.start_unix_time_ms + 500) / 1000, state);
}

std::string describe_flood_filters(const FloodReport& report) {
  if (!report.filtered_unix_time_ms) return "none was in the path";
  const int64_t delay_ms = *report.filtered_unix_time_ms - report.start_unix_time_ms;
  return delay_ms == 0 ? "in the path from the start"
                       : fmt::format("in the path after {:.1f} s", static_cast<double>(delay_ms) / 1000);
}

std::string describe_flood_players(const FloodReport& report) {
  const PlayerCounts& counts = report.players;
  const std::optional<double> rate = counts.get_connection_rate();
  std::string text = rate ? fmt::format("{:.0f} connections/s", *rate) : "no server reported its connections";
  if (report.min_connection_rate)
    text += fmt::format(", {:.0f} in the worst second", *report.min_connection_rate);
  if (report.earlier_connection_rate) text += fmt::format(", {:.0f} before", *report.earlier_connection_rate);
  text += fmt::format("; {:.1f}% of the SYNs shed; ",
                      100 * static_cast<double>(counts.shed_syn_count) /
                          static_cast<double>(std::max<uint64_t>(counts.syn_count, 1)));
  return text + (counts.probe_count == 0
                     ? "no probes"
                     : fmt::format("{} of {} probes failed", counts.failed_probe_count, counts.probe_count));
}

void print_flood_report(const FloodReport& report) {
  std::vector<std::string> kinds;
  for (const auto& [kind, service, peak_rate] : report.components)
    kinds.push_back(fmt::format("{} on {} (peak {})", kind, service, peak_rate));
  const FloodComposition& composition = report.composition;
  fmt::print("{}, peak {} packets/s\n", describe_flood_time(report), report.peak_rate);
  fmt::print("  Kinds:       {}\n", fmt::join(kinds, "; "));
  fmt::print("  Ports:       {}\n", format_shares(composition.ports));
  fmt::print("  Sources:     {}\n", format_shares(composition.source_prefixes));
  fmt::print("  SYN layouts: {}\n", format_shares(composition.syn_layouts));
  fmt::print("  Filters:     {}\n", describe_flood_filters(report));
  if (report.denials != Denials<uint64_t>{})
    fmt::print("  Dropped:     {}\n", describe_denials(report.denials));
  fmt::print("  Players:     {}\n", describe_flood_players(report));
}

void run_floods(const FleetFlags& flags) {
  const std::string path = get_report_path(flags.read_inventory());
  const std::vector<FloodReport> reports = read_reports(path);
  if (reports.empty() && !flags.prints_json)
    fmt::print("No flood is recorded in {}. `syntick watch` records them on its own machine.\n", path);
  for (const FloodReport& report : reports) {
    if (flags.prints_json) {
      print_json_line(report);
    } else {
      if (&report != reports.data()) fmt::print("\n");
      print_flood_report(report);
    }
  }
}

}  // namespace

void add_floods_command(CLI::App& app) {
  const auto flags = std::make_shared<FleetFlags>();
  CLI::App& command = *app.add_subcommand("floods", "Show the reports of recent floods");
  flags->add_keyring_flag(command);  // unused, so that a script can give every fleet command the same flags
  flags->add_inventory_flag(command);
  flags->add_json_flag(command);
  command.callback([flags] { run_floods(*flags); });
}

}  // namespace syntick
