#include "fleet/rotation/rotator.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/log.hpp"
#include "fleet/nodes/status_client.hpp"
#include "fleet/rotation/compatibility.hpp"
#include "fleet/rotation/exclusion.hpp"
#include "fleet/rotation/publication.hpp"
#include "fleet/rotation/retirement.hpp"
#include "fleet/rotation/stopped_nodes.hpp"
#include "keyring/schedule.hpp"

namespace syntick {
namespace {

constexpr int64_t kMinPollIntervalMs = 100;
constexpr int64_t kMaxPollIntervalMs = 1000;
constexpr int64_t kPublishRetryIntervalMs = 5000;
constexpr long kUrgentStatusTimeoutMs = 300;  // for the commands that wait for no node

// From now until the retired key has expired on every node, by this machine's clock.
int64_t get_remaining_window_ms(const Keyring& keyring) {
  const std::optional<int64_t> expiry_ms = keyring.keys.front().expiry_unix_time_ms;
  return expiry_ms ? std::max<int64_t>(*expiry_ms + keyring.get_max_clock_skew_ms() - get_unix_time_ms(), 0)
                   : 0;
}

}  // namespace

Rotator::Rotator(RotationOptions options, RotationObserver& observer)
    : options_(std::move(options)), observer_(observer), master_(options_.keyring_path) {}

void Rotator::run_step(RotationStep step) {
  begin_planned_change();
  const RotationStep next_step = get_next_step(keyring_);
  const bool is_repeated =
      (static_cast<int>(step) + 1) % 4 == static_cast<int>(next_step) ||
      (step == RotationStep::kActivate &&
       master_.find_unconfirmed_rotation(keyring_.generation) == RotationKind::kRetiredByWatch);
  if (is_repeated) {
    resume_rotation();
  } else if (step == next_step) {
    take_next_step();
  } else {
    throw std::runtime_error(fmt::format("cannot {} in phase {}; the next step is `syntick keys {}`",
                                         get_name(step), get_name(keyring_.get_phase()),
                                         get_name(next_step)));
  }
  confirm_keyring();
}

void Rotator::run_rotation() {
  begin_planned_change();
  if (keyring_.get_phase() != RotationPhase::kStable ||
      master_.find_unconfirmed_rotation(keyring_.generation)) {
    resume_rotation();
  } else {
    take_next_step();
  }
  while (keyring_.get_phase() != RotationPhase::kStable) take_next_step();
  confirm_keyring();
}

void Rotator::run_emergency_rotation() {
  const Keyring present = master_.read_keyring();
  BaseKey key = generate_key(present);
  const bool changes_parameters = key.parameters != present.get_active_key().parameters;
  const std::vector<NodeStatus> statuses =
      changes_parameters ? poll_nodes(kStatusTimeoutMs) : poll_nodes_urgently();
  // The master copy of an interrupted emergency rotation is on no node either, but has the intended
  // parameters.
  bool skips_generation = false;
  if (!master_.find_unconfirmed_rotation(present.generation)) {
    const std::vector<NodeReport> reports = get_reports(statuses);
    key.parameters = options_.change_parameters(recover_parameters(present, reports));
    // A lost master copy's last step may have reached only a node that is silent now.
    const bool is_replacement = std::ranges::any_of(reports, [&](const NodeReport& report) {
      return supersedes_master(present, report.keyring.get_last_keyring());
    });
    skips_generation = is_replacement && (!options_.inventory.excluded_nodes.empty() ||
                                          !std::ranges::all_of(statuses, &NodeStatus::has_reply));
  }
  // Read again, because a planned rotation may have taken a step during the poll.
  check_publication(replace_all_keys(master_.read_keyring(), key), statuses);
  master_.try_lock_rotation();  // if a planned rotation holds it, that one stops when it sees the new keyring
  keyring_ = master_.update_keyring([&](const Keyring& keyring) {
    Keyring next = replace_all_keys(keyring, key);
    if (skips_generation) ++next.generation;
    if (has_nodes()) master_.set_unconfirmed_generation(next.generation, RotationKind::kEmergency);
    return next;
  });
  observer_.report_keyring("emergency", keyring_);
  guard_filters();
  publish_keyring();
  try {
    confirm_keyring();
  } catch (const std::runtime_error&) {
    report_excluded_nodes();
    throw;
  }
  check_excluded_nodes();  // last, so that it cannot delay the new key
}

void Rotator::run_publication() {
  const std::vector<NodeStatus> statuses = poll_nodes(kStatusTimeoutMs);
  check_publication(master_.read_keyring(), statuses);
  observer_.report_keyring("publish", run_publish_command());
}

void Rotator::guard_filters() {
  filter_guard_.emplace(options_.inventory, keyring_,
                        [this](const NodeProblem& filter) { observer_.report_ejection(filter); });
}

void Rotator::begin_planned_change() {
  if (!master_.try_lock_rotation()) {
    throw std::runtime_error(
        fmt::format("another `syntick keys` command is changing {}; wait for it or stop it",
                    master_.get_path().string()));
  }
  keyring_ = master_.read_keyring();
  check_excluded_nodes();
}

std::vector<NodeProblem> Rotator::report_excluded_nodes() const {
  std::vector<NodeProblem> problems = find_exclusion_problems(options_.inventory);
  if (!problems.empty()) observer_.report_refusal(keyring_, problems);
  return problems;
}

void Rotator::check_excluded_nodes() {
  if (options_.inventory.excluded_nodes.empty()) return;
  std::vector<std::string> lines;
  for (const NodeProblem& problem : report_excluded_nodes())
    lines.push_back(fmt::format("cannot exclude {}: {}", problem.name, problem.reason));
  if (!lines.empty()) throw std::runtime_error(fmt::to_string(fmt::join(lines, "\n")));
  exclusion_monotonic_ms_ = get_monotonic_ms();
}

std::vector<NodeStatus> Rotator::poll_nodes(long timeout_ms) const {
  return fetch_statuses(options_.inventory.nodes, derive_status_keys(master_.read_keyring()), timeout_ms);
}

// Waits for slow nodes only if no quick one shows that the master copy is the fleet's.
std::vector<NodeStatus> Rotator::poll_nodes_urgently() const {
  std::vector<NodeStatus> statuses = poll_nodes(kUrgentStatusTimeoutMs);
  const bool has_slow_node = std::ranges::any_of(statuses, [](const NodeStatus& status) {
    return !status.has_reply() && !status.is_connection_refused;
  });
  const bool has_member = std::ranges::any_of(
      statuses, [](const NodeStatus& status) { return status.report.is_authenticated(); });
  return has_slow_node && !has_member ? poll_nodes(kStatusTimeoutMs) : statuses;
}

void Rotator::check_publication(const Keyring& keyring, std::span<const NodeStatus> statuses) const {
  std::vector<NodeProblem> problems = find_publication_blockers(keyring, statuses);
  if (problems.empty()) problems = find_foreign_fleet(keyring, statuses);
  if (problems.empty()) return;
  observer_.report_refusal(keyring, problems);
  throw std::runtime_error(
      fmt::format("{} of {} nodes cannot use generation {}; nothing was written or published",
                  problems.size(), options_.inventory.nodes.size(), keyring.generation));
}

void Rotator::resume_rotation() {
  const FleetParameters& parameters = keyring_.keys.back().parameters;
  if (options_.change_parameters(parameters) != parameters) {
    throw InputError(
        "the rotation in progress has other fleet parameters; finish it without these flags first");
  }
  check_publication(keyring_, poll_nodes_urgently());
  observer_.report_keyring("resume", keyring_);
  if (master_.find_unconfirmed_rotation(keyring_.generation) == RotationKind::kEmergency) guard_filters();
  publish_keyring();
}

void Rotator::take_next_step() {
  const RotationStep step = get_next_step(keyring_);
  std::vector<NodeReport> reports;
  if (has_nodes()) {
    reports = wait_for_nodes(find_step_blockers, options_.timeout_ms + get_remaining_window_ms(keyring_));
  } else if (const int64_t remaining_ms = get_remaining_window_ms(keyring_); remaining_ms > 0) {
    throw std::runtime_error(fmt::format("cannot purge: the previous key may be valid for {} s more",
                                         (remaining_ms + 999) / 1000));
  }
  if (step == RotationStep::kActivate && delay_activation(reports))
    reports = wait_for_nodes(find_step_blockers, options_.timeout_ms);
  Keyring next = apply_next_step(keyring_, make_step_inputs(std::move(reports)));
  if (step == RotationStep::kStage) {
    const std::vector<NodeStatus> statuses = poll_nodes(kStatusTimeoutMs);
    master_.check_unchanged(keyring_);
    check_publication(next, statuses);
  }
  keyring_ = master_.update_keyring([&](const Keyring& keyring) {
    master_.check_unchanged(keyring_);
    if (has_nodes()) {
      master_.set_unconfirmed_generation(keyring.generation + 1, step == RotationStep::kActivate
                                                                     ? RotationKind::kActivated
                                                                     : RotationKind::kPlanned);
    }
    return next;
  });
  observer_.report_keyring(get_name(step), keyring_);
  if (step == RotationStep::kStage && has_nodes()) staging_monotonic_ms_ = get_monotonic_ms();
  publish_keyring();
}

// Returns whether it has waited. `reports` have just confirmed `stage`.
bool Rotator::delay_activation(const std::vector<NodeReport>& reports) const {
  if (!staging_monotonic_ms_) return false;
  // The poll that saw the delivery's end is no part of it.
  const int64_t delivery_ms = get_monotonic_ms() - *staging_monotonic_ms_ - kMaxPollIntervalMs;
  const int64_t delay_ms = get_activation_delay_ms(keyring_.keys.front().parameters,
                                                   *make_step_inputs(reports).latest_clock_ms, delivery_ms);
  for (const int64_t end_ms = get_monotonic_ms() + delay_ms; get_monotonic_ms() < end_ms;
       sleep_ms(kMinPollIntervalMs))
    master_.check_unchanged(keyring_);
  return delay_ms > 0;
}

StepInputs Rotator::make_step_inputs(std::vector<NodeReport> reports) const {
  // An excluded node may have issued old cookies until it was found to be out of the path.
  if (exclusion_monotonic_ms_) {
    for (NodeReport& report : reports) {
      const int64_t report_age_ms = get_unix_time_ms() - report.request_time_ms;
      report.keyring.activation_age_ms = std::min(
          report.keyring.activation_age_ms, get_monotonic_ms() - *exclusion_monotonic_ms_ - report_age_ms);
    }
  }
  const int64_t local_time_ms = get_unix_time_ms() + keyring_.get_max_clock_skew_ms();
  int64_t latest_clock_ms = reports.empty() ? local_time_ms : 0;
  for (const NodeReport& report : reports)
    latest_clock_ms = std::max(latest_clock_ms, get_unix_time_ms() + report.get_max_clock_offset_ms());
  return {.new_key = generate_key(keyring_),
          .rotation_time_ms = reports.empty() ? options_.rotation_time_ms.value_or(local_time_ms)
                                              : compute_rotation_time_ms(keyring_, reports),
          .latest_clock_ms = latest_clock_ms};
}

BaseKey Rotator::generate_key(const Keyring& keyring) const {
  return {.secret = generate_secret(),
          .parameters = options_.change_parameters(keyring.get_active_key().parameters)};
}

Keyring Rotator::run_publish_command() {
  const auto check_filters = [this](const Keyring& published) {
    if (filter_guard_ && published == keyring_) filter_guard_->check_filters();
  };
  return publish_master_copy(master_, {.command = options_.inventory.publish_command,
                                       .nodes = options_.inventory.nodes,
                                       .on_wait = check_filters});
}

// With nodes, their reports decide whether the keyring arrived, and a failed command is only retried.
void Rotator::publish_keyring() {
  next_publish_monotonic_ms_.reset();
  if (options_.inventory.publish_command.empty()) return;
  try {
    run_publish_command();
  } catch (const std::runtime_error& error) {
    if (!has_nodes()) throw;
    log_warning("{}; retrying until the nodes confirm generation {}", error.what(), keyring_.generation);
    next_publish_monotonic_ms_ = get_monotonic_ms() + kPublishRetryIntervalMs;
  }
}

void Rotator::confirm_keyring() {
  if (!has_nodes()) return;
  const std::vector<NodeReport> reports = wait_for_nodes(find_unfinished_nodes, options_.timeout_ms);
  if (options_.inventory.excluded_nodes.empty()) record_activation(master_.get_path(), keyring_, reports);
  master_.clear_unconfirmed_generation(keyring_.generation);
  for (const InventoryNode& node : options_.inventory.nodes) {
    if (std::ranges::count(reports, node.name, &NodeReport::name) != 0) continue;
    log_warning(
        "{} has been stopped for {} s, so it has no key; its source must have generation {} before it runs "
        "again",
        node.name, kMaxLeaseDurationMs / 1000, keyring_.generation);
  }
  observer_.report_confirmation(keyring_, reports.size());
}

// Polls all nodes each time: a node that confirmed earlier may since have restarted with another keyring.
std::vector<NodeReport> Rotator::wait_for_nodes(FindProblems& find_problems, int64_t timeout_ms) {
  const std::vector<StatusKey> keys = derive_status_keys(keyring_);
  const int64_t start_ms = get_monotonic_ms();
  const FleetParameters parameters = keyring_.keys.front().parameters;
  const int64_t activation_timeout_ms = timeout_ms + kMaxDeliverySpreadMs + parameters.get_slot_length_ms() +
                                        parameters.get_max_clock_skew_ms() + kMaxPollIntervalMs;
  StoppedNodes stopped_nodes;
  while (true) {
    // Waiting for a silent filter must not delay its ejection.
    const bool is_urgent = filter_guard_ && filter_guard_->has_pending_filter();
    const int64_t poll_start_ms = get_monotonic_ms();
    std::vector<NodeStatus> statuses =
        fetch_statuses(options_.inventory.nodes, keys, is_urgent ? kUrgentStatusTimeoutMs : kStatusTimeoutMs);
    // A planned step also needs every node to accept the new key. An emergency only ends the old ones.
    if (filter_guard_) stopped_nodes.record_poll(statuses, poll_start_ms, get_monotonic_ms());
    std::erase_if(statuses,
                  [&](const NodeStatus& status) { return stopped_nodes.has_lease_ended(status.node.name); });
    std::vector<NodeReport> reports = get_reports(statuses);
    master_.check_unchanged(keyring_);
    const std::vector<NodeProblem> problems = find_problems(keyring_, reports);
    const int64_t elapsed_ms = get_monotonic_ms() - start_ms;
    // The wait for a slot's end does not count towards the timeout.
    if (find_unconfirmed_nodes(keyring_, reports).empty() &&
        !find_unfinished_nodes(keyring_, reports).empty())
      timeout_ms = std::max(timeout_ms, activation_timeout_ms);
    if (filter_guard_) filter_guard_->check_filters(problems.empty() || elapsed_ms >= timeout_ms);
    if (problems.empty()) return reports;
    if (elapsed_ms >= timeout_ms) {
      observer_.report_timeout(keyring_, problems);
      throw std::runtime_error(fmt::format(
          "timed out at generation {} waiting for {} of {} nodes; repair them, or withdraw their "
          "routes and pass --exclude, then run the command again. Until then they use their "
          "present keys, or for up to {} s after their process has stopped",
          keyring_.generation, problems.size(), options_.inventory.nodes.size(), kMaxLeaseDurationMs / 1000));
    }
    observer_.report_waiting(keyring_, problems);
    if (next_publish_monotonic_ms_ && get_monotonic_ms() >= *next_publish_monotonic_ms_) publish_keyring();
    sleep_ms(std::clamp(elapsed_ms / 10, kMinPollIntervalMs, kMaxPollIntervalMs));
  }
}

}  // namespace syntick
