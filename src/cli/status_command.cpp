#include <unistd.h>

#include <future>

#include "base/errors.hpp"
#include "base/json.hpp"
#include "base/log.hpp"
#include "base/services.hpp"
#include "cli/commands.hpp"
#include "cli/fleet_flags.hpp"
#include "cli/status_output.hpp"
#include "fleet/poller.hpp"
#include "fleet/routes.hpp"
#include "keyring/file.hpp"

namespace syntick {
namespace {

constexpr int64_t kRateIntervalMs = 250;
constexpr int64_t kRepeatStatusIntervalMs = 1000;

struct StatusFlags {
  FleetFlags fleet;
  bool is_watching = false;
  std::vector<std::string> required_services;
};

class StatusCommand {
 public:
  explicit StatusCommand(const StatusFlags& flags)
      : flags_(flags), inventory_(flags.fleet.read_inventory()) {}

  void run() {
    poller_.poll_nodes(flags_.fleet.read_master_copy());
    const char* separator = isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "\n";
    StatusReport report = fetch_report(kRateIntervalMs);
    // So short a sample may miss sparse connections.
    if (report.players.state == PlayerAccess::State::kUnconfirmed ||
        report.players.state == PlayerAccess::State::kFailing) {
      report = fetch_report(kRepeatStatusIntervalMs);
    }
    while (true) {
      if (flags_.fleet.prints_json) {
        print_json_line(build_status_json(report));
      } else {
        fmt::print("{}{}", flags_.is_watching ? separator : "", format_status(report));
        std::fflush(stdout);
      }
      if (!flags_.is_watching) break;
      report = fetch_report(kRepeatStatusIntervalMs);
    }
    if (!report.is_healthy()) throw CLI::RuntimeError(kExitFailure);
  }

 private:
  StatusReport fetch_report(int64_t interval_ms) {
    auto route_query = std::async(std::launch::async,
                                  [this] { return routes_.read_states(select_filters(inventory_.nodes)); });
    FleetView view = poller_.poll_nodes(read_keyring_file(flags_.fleet.keyring_path), interval_ms);
    RouteStates routes;
    bool is_from_router = false;
    try {
      routes = route_query.get();
      is_from_router = routes_.has_router_state();
    } catch (const std::runtime_error& error) {
      log_warning("judging the routes by traffic alone: {}", error.what());
    }
    for (size_t index = 0; index < view.statuses.size(); ++index) {
      const NodeStatus& status = view.statuses[index];
      if (status.node.is_filter) {
        routes[status.node.name] = infer_route_state(view, index, routes, is_from_router);
      } else if (const auto service = find_uncovered_service(flags_.required_services, status.services);
                 service && status.has_reply()) {
        view.health.findings.push_back(
            {{status.node.name, "does not protect " + *service}, Severity::kPromiseAtRisk});
      }
    }
    PlayerAccess players = assess_player_access(view, routes);
    for (const NodeProblem& problem : players.problems)
      view.health.findings.push_back({problem, Severity::kPromiseAtRisk});
    return {std::move(view), std::move(routes), std::move(players)};
  }

  const StatusFlags& flags_;
  const Inventory inventory_;
  const Routes routes_{inventory_};
  FleetPoller poller_{inventory_.nodes};
};

}  // namespace

void add_status_command(CLI::App& app) {
  const auto flags = std::make_shared<StatusFlags>();
  CLI::App& command = *app.add_subcommand("status", "Show every node; exit with 1 if a promise is at risk");
  flags->fleet.add_keyring_flag(command);
  flags->fleet.add_inventory_flags(command);
  flags->fleet.add_json_flag(command);
  command.add_flag("--watch", flags->is_watching, "Repeat every second");
  add_parsed_flag(command, "--service", "ADDR:PORT",
                  "Also require that every server protects this service; repeatable",
                  [&services = flags->required_services](const std::string& text) {
                    services.push_back(format_service(parse_service(text)));
                  })
      ->take_all();
  command.callback([flags] { StatusCommand(*flags).run(); });
}

}  // namespace syntick
