#include "simulation/watchers.hpp"

#include <algorithm>

namespace syntick::simulation {
namespace {

constexpr int64_t kCheckIntervalMs = 50;
constexpr int64_t kRouteReadIntervalMs = 1000;
constexpr int64_t kMaxCommandDurationMs = 300;
constexpr int64_t kEjectionDeadlineMs = 3000;
// Includes the first two backoffs.
constexpr int64_t kRestorationDeadlineMs = 25'000;
// A fault shows in watch's samples for this long.
constexpr int64_t kMemoryMs = 6000;

}  // namespace

Watchers::Watchers(Context& context, Fleet& fleet, const FaultInjector& faults)
    : context_(context),
      fleet_(fleet),
      faults_(faults),
      processes_{{{context, fleet}, {context, fleet}}},
      histories_(context.options.filter_count) {
  for (Process& process : processes_) {
    context.schedule_after(context.draw_between(0, kRouteReadIntervalMs), [this, &process] {
      context_.schedule_periodically(kProbePollIntervalMs, [this, &process] { poll_nodes(process); });
      context_.schedule_periodically(kRouteReadIntervalMs, [this, &process] {
        for (size_t index = 0; index < histories_.size(); ++index) {
          process.routes[fleet_.nodes[index].get_name()] = fleet_.router.get_state(fleet_.nodes[index]);
        }
      });
    });
  }
  context.schedule_randomly(40'000, [this] { interrupt_process(); });
  context.schedule_periodically(kCheckIntervalMs, [this] {
    for (size_t index = 0; context_.is_active() && index < histories_.size(); ++index) check_filter(index);
  });
}

void Watchers::interrupt_process() {
  Process& process = processes_[context_.random.draw_below(processes_.size())];
  process.outage_end_ms = context_.get_time_ms() + context_.draw_between(1, 20'000);
  process.is_dead = context_.random.draw_bernoulli(0.5);
  context_.count_event(process.is_dead ? "watches killed" : "watches cut off");
  if (!process.is_dead) return;
  process.watch = {};
  process.command.restart();
}

void Watchers::poll_nodes(Process& process) {
  const bool has_outage = context_.get_time_ms() < process.outage_end_ms;
  if (!context_.is_active() || (has_outage && process.is_dead)) return;
  Command& command = process.command;
  command.is_cut_off = has_outage;
  command.poll_nodes(process.routes);
  const WatchDecisions decisions =
      process.watch.update(command.get_view(), process.routes, command.get_diagnosis());
  if (has_outage && !(decisions.ejections.empty() && decisions.restorations.empty())) {
    context_.record_violation(Promise::kWatch, "a watch that was cut off changed a route");
  }
  if (context_.options.defect == Defect::kNoEjections) return;
  for (const NodeProblem& ejection : decisions.ejections) eject_filter(ejection);
  for (const std::string& name : decisions.restorations) restore_filter(name);
}

void Watchers::eject_filter(const NodeProblem& ejection) {
  const size_t index = find_filter_index(ejection.name);
  const int64_t fault_time_ms = std::max(histories_[index].faulty_time_ms, path_fault_time_ms_);
  if (context_.get_time_ms() - fault_time_ms > kMemoryMs) {
    context_.record_violation(Promise::kWatch,
                              fmt::format("{} was fit, and was ejected: {}", ejection.name, ejection.reason));
  }
  run_command(fleet_.nodes[index], true);
}

void Watchers::restore_filter(const std::string& name) {
  Node& filter = fleet_.nodes[find_filter_index(name)];
  if (fleet_.has_refused_cookies(filter)) {
    context_.record_violation(Promise::kWatch, name + " was restored with a wrong key or clock");
  }
  run_command(filter, false);
}

void Watchers::run_command(Node& filter, bool is_ejection) {
  context_.schedule_after(context_.draw_between(1, kMaxCommandDurationMs), [this, &filter, is_ejection] {
    const bool was_in_path = fleet_.is_inserted(filter);
    fleet_.router.set_ejected(filter, is_ejection);
    if (was_in_path == fleet_.is_inserted(filter)) return;
    context_.count_event(is_ejection ? "filters ejected" : "filters restored");
  });
}

void Watchers::check_filter(size_t index) {
  const int64_t now_ms = context_.get_time_ms();
  const Node& filter = fleet_.nodes[index];
  FilterHistory& history = histories_[index];
  const bool is_in_path = fleet_.is_inserted(filter);
  const bool has_path_fault = now_ms < filter.faults.path_fault_end_ms;
  const bool is_stopped = !filter.is_running() || now_ms < filter.faults.pause_end_ms;
  const bool is_faulty = has_path_fault || is_stopped || !filter.is_ready() || !filter.has_correct_clock() ||
                         fleet_.has_emergency_since(now_ms);
  if (is_faulty) history.faulty_time_ms = now_ms;
  if (is_in_path && (has_path_fault || is_stopped)) path_fault_time_ms_ = now_ms;

  const bool is_watched = std::ranges::any_of(
      processes_, [&](const Process& process) { return process.outage_end_ms + kMemoryMs <= now_ms; });
  // A server without a listener, or one that is overloaded, also opens no connection without a cookie.
  const bool is_path_fault_visible = has_path_fault && !faults_.has_overload_since(now_ms - kMemoryMs) &&
                                     !has_listener_outage_since(now_ms - kMemoryMs);
  if (!is_watched || !is_in_path || is_stopped ||
      !(is_path_fault_visible || fleet_.has_refused_cookies(filter))) {
    history.harmless_time_ms = now_ms;
  } else if (now_ms - history.harmless_time_ms > kEjectionDeadlineMs) {
    context_.record_violation(
        Promise::kWatch,
        fmt::format("{} has been in the path with a wrong {} since {} ms", filter.get_name(),
                    has_path_fault ? "data path" : "key or clock", history.harmless_time_ms));
  }

  if (!is_watched || is_faulty || fleet_.router.get_state(filter) != RouteState::kEjected ||
      !std::ranges::all_of(fleet_.nodes, &Node::has_correct_clock)) {
    history.excused_time_ms = now_ms;
  } else if (now_ms - history.excused_time_ms > kRestorationDeadlineMs) {
    context_.record_violation(Promise::kWatch, filter.get_name() + " is fit, and has not been restored");
  }
}

// On more than 1% of the servers.
bool Watchers::has_listener_outage_since(int64_t time_ms) const {
  const auto has_outage = [&](const Node& node) { return node.faults.listener_outage_end_ms > time_ms; };
  return 100 * std::ranges::count_if(fleet_.nodes, has_outage) > context_.options.server_count;
}

// Throws for a server's name.
size_t Watchers::find_filter_index(const std::string& name) const {
  for (size_t index = 0; index < histories_.size(); ++index) {
    if (fleet_.nodes[index].get_name() == name) return index;
  }
  throw std::runtime_error("watch changed the route of " + name);
}

}  // namespace syntick::simulation
