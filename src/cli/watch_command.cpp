// `syntick watch`: the polls, signals and output around fleet/watch/watch.hpp.
#include <csignal>
#include <set>

#include <fmt/format.h>
#include <microhttpd.h>
#include <systemd/sd-daemon.h>

#include "base/clock.hpp"
#include "base/endpoint.hpp"
#include "base/errors.hpp"
#include "base/json.hpp"
#include "base/log.hpp"
#include "cli/commands.hpp"
#include "cli/fleet_flags.hpp"
#include "fleet/probes/prober.hpp"
#include "fleet/reports/flood_recorder.hpp"
#include "fleet/reports/report_file.hpp"
#include "fleet/rotation/republisher.hpp"
#include "fleet/status/poller.hpp"
#include "fleet/watch/watch_metrics.hpp"
#include "keyring/file.hpp"
#include "node/http_server.hpp"
#include "node/reload_request.hpp"

namespace syntick {
namespace {

constexpr const char* kDefaultWatchAdminEndpoint = "127.0.0.1:9766";
// In a rotation, the nodes may get a keyring this long before a second machine does.
constexpr int64_t kMaxOutdatedMs = 30'000;

struct WatchFlags : FleetFlags {
  std::optional<Endpoint> admin_listen;
};

class WatchService {
 public:
  explicit WatchService(const WatchFlags& flags) : flags_(flags), master_(flags.read_master_copy()) {
    std::signal(SIGPIPE, SIG_IGN);
    sigemptyset(&signals_);
    for (const int signal : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals_, signal);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);  // before the worker's thread inherits the mask
    start_log_thread();
    open_admin_endpoint();
    load_inventory();
  }

  void run() {
    while (true) {
      const int64_t start_ms = get_monotonic_ms();
      poll_fleet();
      if (http_server_) serve_requests();
      sd_notify(0, "READY=1\nWATCHDOG=1");
      const timespec timeout{0, std::max<int64_t>(start_ms + kProbePollIntervalMs - get_monotonic_ms(), 0) *
                                    kNanosecondsPerMillisecond};
      siginfo_t information{};
      const int signal = sigtimedwait(&signals_, &information, &timeout);
      if (signal == SIGINT || signal == SIGTERM) return;
      if (signal == SIGHUP) send_reload_result(information.si_int, reload_inventory());
    }
  }

 private:
  void open_admin_endpoint() {
    try {
      http_server_.emplace(flags_.admin_listen.value_or(parse_endpoint(kDefaultWatchAdminEndpoint)),
                           [this](const HttpRequest& request) -> HttpResponse {
                             if (request.path != "/metrics")
                               return {MHD_HTTP_NOT_FOUND, "not found; the path is /metrics\n"};
                             return {MHD_HTTP_OK, metrics_.get_text(),
                                     "text/plain; version=0.0.4; charset=utf-8"};
                           });
    } catch (const std::system_error& error) {
      // A second watch may run on this machine.
      if (flags_.admin_listen) throw;
      log_warning("exporting no metrics: {}; pass --admin-listen", error.what());
    }
  }

  // A new connection takes one call to be accepted, and another to be read.
  void serve_requests() {
    for (int count = 0; count < 3; ++count) http_server_->serve_requests();
  }

  void load_inventory() {
    Inventory inventory = flags_.read_inventory();
    if (inventory.eject_command.empty() &&
        (inventory.remove_command.empty() || inventory.insert_command.empty())) {
      throw InputError(fmt::format("{} has no route commands; set insert_command and remove_command",
                                   flags_.inventory_path));
    }
    if (select_filters(inventory.nodes).size() == inventory.nodes.size()) {
      throw InputError(fmt::format("{} has no server that is not excluded", flags_.inventory_path));
    }
    worker_.emplace(inventory);
    republisher_.emplace(flags_.keyring_path, inventory);
    poller_.emplace(inventory.nodes);
    prober_.emplace(inventory, ProbeRate::kContinuous);
    recorder_.emplace(get_report_path(inventory));
    watch_.reset_nodes();
    watch_.set_auto_insertion(inventory.auto_removal_delay_ms);
    flow_safety_.reset();
    if (inventory.auto_removal_delay_ms) flow_safety_.emplace(inventory, relay_probe_syns);
    watch_.set_has_router_state(routes_.emplace(inventory, true).has_router_state());
    try {
      watch_.set_recorded_routes(routes_->read_record());
    } catch (const std::runtime_error& error) {
      log_warning("ignoring the record of the routes: {}", error.what());
    }
    if (!routes_->has_router_state())
      log_warning(
          "an ejected filter will stay out until `syntick insert`; to have it restored, set eject_command, "
          "restore_command and route_status_command");
    report_event(
        LogLevel::kInfo, fmt::format("watching {} nodes", inventory.nodes.size()),
        {{"event", "watching"},
         {"node_count", inventory.nodes.size()},
         {"admin", http_server_ ? nlohmann::json(format_endpoint(http_server_->get_endpoint())) : nullptr}});
  }

  // Returns why the inventory was refused, if it was.
  std::string reload_inventory() {
    try {
      load_inventory();
      return "";
    } catch (const InputError& error) {
      report_error(fmt::format("keeping the present inventory: {}", error.what()));
      return error.what();
    }
  }

  void reload_master_copy() {
    std::string error;
    try {
      master_ = read_keyring_file(flags_.keyring_path);
    } catch (const InputError& exception) {
      error = exception.what();
    }
    if (std::exchange(keyring_error_, error) == error || error.empty()) return;
    report_error(fmt::format("keeping keyring generation {}: {}", master_.generation, error));
  }

  void check_master_copy(std::span<const NodeStatus> statuses) {
    record_.update_keyring(master_, get_reports(statuses));
    const bool is_outdated = record_.is_master_outdated(master_);
    if (!is_outdated) master_current_ms_ = get_monotonic_ms();
    if (get_monotonic_ms() - master_current_ms_ > kMaxOutdatedMs) {
      throw std::runtime_error(
          fmt::format("the master copy is still out of date; copy the current keyring to {}, and have "
                      "publish_command deliver it there",
                      flags_.keyring_path));
    }
    if (std::exchange(is_master_outdated_, is_outdated) == is_outdated) return;
    if (is_outdated) {
      report_error(fmt::format(
          "the master copy (generation {}) is out of date: a node reported another keyring, of generation "
          "{}. "
          "Publishing nothing, restoring no filter and probing no node with other keys, until the current "
          "keyring is copied to {}",
          master_.generation, record_.get_keyring().generation, flags_.keyring_path));
    } else {
      log_info("the master copy is current again");
    }
  }

  void poll_fleet() {
    reload_master_copy();
    const FleetView& view = poller_->poll_nodes(master_, 0, kProbePollTimeoutMs);
    reload_master_copy();  // a rotation may have taken a step during the poll
    check_master_copy(view.statuses);
    republisher_->update_nodes(master_, view.statuses, record_);
    WatchDecisions decisions;
    RouteStates routes;
    const std::vector<RouteEvent> events = worker_->exchange_decisions([&](const RouteStates& states) {
      routes = states;
      decisions = watch_.update(view, routes, prober_->update(view, routes), flows_);
      return decisions;
    });
    // After the decisions, because it may wait for a filter.
    report_flows(flow_safety_ ? flow_safety_->update(view, routes, prober_->get_monitor()) : FlowVerdicts());
    // Unready servers delay a restoration, unless they get no traffic.
    poller_->track_withdrawn_servers(
        *routes_, std::ranges::count(routes, RouteState::kEjected, &RouteStates::value_type::second) != 0);
    for (const RouteEvent& event : events) {
      metrics_.count_route_event(event);
      report_route_event(event);
    }
    recorder_->update(view, routes, prober_->get_monitor(), watch_.list_floods());
    for (const std::string& name : decisions.idle_names) routes[name] = RouteState::kIdle;
    metrics_.record_poll(view, worker_->has_last_command_failed() ? std::nullopt : std::optional(routes),
                         prober_->get_monitor(), is_master_outdated_, get_unix_time_ms());
    report_probes(prober_->get_monitor().get_diagnosis());
    for (const Flood& flood : decisions.flood_events) print_event(log_flood(flood));
    if (std::exchange(is_cut_off_, decisions.is_cut_off) == decisions.is_cut_off) return;
    if (is_cut_off_) {
      report_event(LogLevel::kWarning, "fewer than half of the servers reply; changing no route",
                   {{"event", "cut_off"}});
    } else {
      report_event(LogLevel::kInfo, "the servers reply again", {{"event", "reconnected"}});
    }
  }

  void report_probes(const ProbeDiagnosis& probes) {
    const std::string problem = probes.path_problems.empty() ? "" : probes.path_problems.front();
    if (std::exchange(probe_path_problem_, problem) != problem) {
      if (problem.empty()) {
        report_event(LogLevel::kInfo, "probing the players' path again", {{"event", "probing"}});
      } else {
        report_event(LogLevel::kWarning, "cannot verify the players' path: " + problem,
                     {{"event", "unverified"}, {"reason", problem}});
      }
    }
    std::set<std::string> failing_names;
    for (const NodeProblem& failure : probes.list_failures()) {
      if (!failing_names.insert(failure.name).second || failing_names_.contains(failure.name)) continue;
      report_event(LogLevel::kWarning, fmt::format("probes fail: {}: {}", failure.name, failure.reason),
                   {{"event", "probes_failing"}, {"node", failure.name}, {"reason", failure.reason}});
    }
    failing_names_ = std::move(failing_names);
  }

  void report_flows(FlowVerdicts flows) {
    for (const auto& [name, reason] : flows.problems) {
      if (flows_.problems.contains(name)) continue;
      report_event(
          LogLevel::kWarning,
          fmt::format("auto_insert leaves the route of {} as it is: {}. {}", name, reason, kMovedFlowAdvice),
          {{"event", "auto_insert_blocked"}, {"node", name}, {"reason", reason}});
    }
    for (const std::string& name : flows.safe_names) {
      if (flows_.safe_names.contains(name)) continue;
      report_event(LogLevel::kInfo,
                   fmt::format("auto_insert can change the route of {}: no session would end", name),
                   {{"event", "auto_insert_ready"}, {"node", name}});
    }
    flows_ = std::move(flows);
  }

  void report_route_event(const RouteEvent& event) const {
    if (event.kind == RouteEvent::Kind::kFailed) return report_error(event.reason + "; retrying");
    const char* action = RouteEvent::kKindNames[static_cast<size_t>(event.kind)];
    report_event(event.kind == RouteEvent::Kind::kEjected ? LogLevel::kWarning : LogLevel::kInfo,
                 fmt::format("{} {}: {}", action, event.filter_name, event.reason),
                 {{"event", action}, {"node", event.filter_name}, {"reason", event.reason}});
  }

  void report_error(const std::string& message) const {
    report_event(LogLevel::kWarning, message, {{"event", "error"}, {"reason", message}});
  }

  void report_event(LogLevel level, const std::string& message, nlohmann::json event) const {
    write_log(level, message);
    print_event(std::move(event));
  }

  void print_event(nlohmann::json event) const {
    event["unix_time_ms"] = get_unix_time_ms();
    if (flags_.prints_json) print_json_line(event);
  }

  const WatchFlags& flags_;
  Keyring master_;
  std::string keyring_error_;
  KeyringRecord record_{flags_.keyring_path};
  bool is_master_outdated_ = false;
  int64_t master_current_ms_ = get_monotonic_ms();
  sigset_t signals_{};
  std::optional<KeyringRepublisher> republisher_;
  std::optional<Routes> routes_;
  std::optional<FleetPoller> poller_;
  std::optional<Prober> prober_;
  std::string probe_path_problem_;
  std::set<std::string> failing_names_;
  WatchMetrics metrics_;
  std::optional<HttpServer> http_server_;
  Watch watch_;
  std::optional<FloodRecorder> recorder_;
  std::optional<FlowSafety> flow_safety_;
  FlowVerdicts flows_;
  bool is_cut_off_ = false;
  std::optional<RouteWorker> worker_;
};

}  // namespace

void add_watch_command(CLI::App& app) {
  const auto flags = std::make_shared<WatchFlags>();
  CLI::App& command = *app.add_subcommand(
      "watch", "Insert filters at a flood, keep harmful ones out of the path, and report floods");
  flags->add_keyring_flag(command);
  flags->add_inventory_flags(command);
  flags->add_json_flag(command);
  add_parsed_flag(
      command, "--admin-listen", "ADDR:PORT",
      fmt::format("Serves /metrics (default {})", kDefaultWatchAdminEndpoint),
      [&endpoint = flags->admin_listen](const std::string& text) { endpoint = parse_endpoint(text); });
  command.callback([flags] { WatchService(*flags).run(); });
}

}  // namespace syntick
