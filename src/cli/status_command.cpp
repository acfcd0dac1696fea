#include <unistd.h>

#include <algorithm>
#include <future>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/json.hpp"
#include "base/log.hpp"
#include "base/services.hpp"
#include "cli/commands.hpp"
#include "cli/fleet_flags.hpp"
#include "cli/status_output.hpp"
#include "fleet/probes/flow_proof.hpp"
#include "fleet/probes/prober.hpp"
#include "fleet/routes/routes.hpp"
#include "fleet/status/poller.hpp"
#include "keyring/file.hpp"

namespace syntick {
namespace {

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
    prober_.update(poller_.poll_nodes(flags_.fleet.read_master_copy()), {});
    const char* separator = isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "\n";
    StatusReport report = fetch_report(0);
    while (true) {
      if (flags_.fleet.prints_json) {
        print_json_line(build_status_json(report));
      } else {
        fmt::print("{}{}", flags_.is_watching ? separator : "", format_status(report));
        std::fflush(stdout);
      }
      if (!flags_.is_watching) break;
      prober_.get_monitor().set_rate(ProbeRate::kContinuous);
      report = fetch_report(kRepeatStatusIntervalMs);
    }
    if (!report.is_healthy()) throw CLI::RuntimeError(kExitFailure);
  }

 private:
  // Polls for `duration_ms`, or if that is 0, until the probes are conclusive.
  StatusReport fetch_report(int64_t duration_ms) {
    auto route_query = std::async(std::launch::async,
                                  [this] { return routes_.read_states(select_filters(inventory_.nodes)); });
    const Keyring master = read_keyring_file(flags_.fleet.keyring_path);
    poller_.find_withdrawn_servers(routes_);
    TrafficSample traffic;
    bool has_withdrawn_servers = false;
    int64_t probe_start_ms = 0;  // traffic.duration_ms once the probes had started and the routes were read
    std::optional<int64_t> first_reply_ms;  // the same when a probe first had a reply
    while (true) {
      // A verdict needs at least four polls, so a silent node must not delay each by kStatusTimeoutMs.
      const FleetView& view = poller_.poll_nodes(master, kProbePollIntervalMs, kStatusTimeoutMs,
                                                 duration_ms > 0 ? kStatusTimeoutMs : kProbePollTimeoutMs);
      traffic.add_sample(view.traffic);
      if (route_query.valid()) {
        store_routes(route_query);
        // No connection probe is planned while route_status_command blocks this thread.
        probe_start_ms = traffic.duration_ms + get_monotonic_ms() - view.monotonic_ms;
      }
      const ProbeDiagnosis& probes = prober_.update(view, is_from_router_ ? states_ : infer_routes(view));
      const bool has_new_withdrawal = probes.are_silent_servers_unrouted && !routes_.has_router_state() &&
                                      !std::exchange(has_withdrawn_servers, true);
      if (has_new_withdrawal) {
        poller_.withdraw_silent_servers();
        continue;
      }
      PlayerAccess players = assess_player_access(traffic, probes);
      // Without probes, so short a sample may miss sparse connections.
      const bool needs_longer_sample = !players.has_open_path && traffic.count_flows() > 0 &&
                                       traffic.duration_ms <= kRepeatStatusIntervalMs;
      if (probes.is_starting) probe_start_ms = std::max(probe_start_ms, traffic.duration_ms);
      if (!first_reply_ms && probes.is_path_usable) first_reply_ms = traffic.duration_ms;
      // A verdict on a failure needs most of the timeout after the first reply.
      const int64_t timeout_ms =
          kProbeCoverageTimeoutMs +
          std::max(probe_start_ms, probes.has_unexplained_failures ? first_reply_ms.value_or(0) : 0);
      if (duration_ms > 0
              ? traffic.duration_ms >= duration_ms
              : (probes.is_conclusive() && !needs_longer_sample) || traffic.duration_ms >= timeout_ms) {
        return make_report(view, probes, std::move(players));
      }
    }
  }

  void store_routes(std::future<RouteStates>& query) {
    try {
      states_ = query.get();
      is_from_router_ = routes_.has_router_state();
    } catch (const std::runtime_error& error) {
      states_.clear();
      is_from_router_ = false;
      log_warning("judging the routes by traffic alone: {}", error.what());
    }
  }

  RouteStates infer_routes(const FleetView& view) const {
    RouteStates routes;
    for (size_t index = 0; index < view.statuses.size(); ++index) {
      const InventoryNode& node = view.statuses[index].node;
      if (node.is_filter) routes[node.name] = infer_route_state(view, index, states_, is_from_router_);
    }
    return routes;
  }

  StatusReport make_report(FleetView view, const ProbeDiagnosis& probes, PlayerAccess players) const {
    RouteStates routes = infer_routes(view);
    view.assess_health(routes);
    std::vector<Finding>& findings = view.health.findings;
    for (const NodeStatus& status : view.statuses) {
      if (status.node.is_filter || !status.has_reply()) continue;
      if (const auto service = find_uncovered_service(flags_.required_services, status.services))
        findings.push_back({{status.node.name, "does not protect " + *service}, Severity::kPromiseAtRisk});
    }
    for (size_t index = 0; inventory_.auto_removal_delay_ms && index < view.statuses.size(); ++index) {
      const auto route = routes.find(view.statuses[index].node.name);
      if (view.health.filter_verdicts[index].compatibility == Compatibility::kCompatible &&
          route->second == RouteState::kEjected)
        route->second = RouteState::kIdle;
    }
    for (const NodeProblem& problem : players.problems)
      findings.push_back({problem, Severity::kPromiseAtRisk});
    for (const NodeProblem& problem : probes.idle_servers) findings.push_back({problem, Severity::kWarning});
    if (!probes.control_problem.empty())
      findings.push_back({{"fleet", probes.control_problem}, Severity::kWarning});
    if (probes.do_filters_move_flows && is_flow_proof_needed(view, 0))
      findings.push_back({{"fleet", fmt::format("the router sends flows to other servers through a filter, "
                                                "so its removal or failure would reset sessions. {}",
                                                kMovedFlowAdvice)},
                          inventory_.has_stable_flow_hash ? Severity::kWarning : Severity::kPromiseAtRisk});
    std::string gaps = probes.describe_gaps();
    if (gaps.empty() && probes.unprobed_service)
      gaps = fmt::format("{} is not probed until the other nodes have it", *probes.unprobed_service);
    return {std::move(view), std::move(routes), std::move(players), std::move(gaps)};
  }

  const StatusFlags& flags_;
  const Inventory inventory_;
  const Routes routes_{inventory_};
  FleetPoller poller_{inventory_.nodes};
  Prober prober_{inventory_, ProbeRate::kBrief};
  RouteStates states_;
  bool is_from_router_ = false;
};

}  // namespace

void add_status_command(CLI::App& app) {
  const auto flags = std::make_shared<StatusFlags>();
  CLI::App& command =
      *app.add_subcommand("status", "Show and probe every node; exit with 1 if a promise is at risk");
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
