#include "fleet/rotator.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/log.hpp"
#include "fleet/shell_command.hpp"
#include "fleet/status_client.hpp"

namespace syntick {
namespace {

constexpr int64_t kMinPollIntervalMs = 100;
constexpr int64_t kMaxPollIntervalMs = 1000;
constexpr int64_t kPublishRetryIntervalMs = 5000;
constexpr int64_t kTrafficSampleMs = 500;
constexpr long kUrgentStatusTimeoutMs = 300;  // for the commands that wait for no node

// Thrown to end a publish command whose keyring is no longer the master copy.
struct PublicationSuperseded : std::exception {};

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
  const bool is_repeated = (static_cast<int>(step) + 1) % 4 == static_cast<int>(next_step);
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
      master_.is_unconfirmed_generation(keyring_.generation)) {
    resume_rotation();
  } else {
    take_next_step();
  }
  while (keyring_.get_phase() != RotationPhase::kStable) take_next_step();
  confirm_keyring();
}

void Rotator::run_emergency_rotation() {
  const Keyring present = master_.read_keyring();
  const BaseKey key = generate_key(present);
  check_publication(replace_all_keys(present, key), key.parameters == present.get_active_key().parameters
                                                        ? kUrgentStatusTimeoutMs
                                                        : kStatusTimeoutMs);
  master_.try_lock_rotation();  // if a planned rotation holds it, that one stops when it sees the new keyring
  keyring_ = master_.update_keyring([&](const Keyring& keyring) {
    if (has_nodes()) master_.set_unconfirmed_generation(keyring.generation + 1);
    return replace_all_keys(keyring, key);
  });
  observer_.report_keyring("emergency", keyring_);
  guard_filters(true);
  publish_keyring();
  confirm_keyring();
}

void Rotator::run_publication() {
  check_publication(master_.read_keyring(), kUrgentStatusTimeoutMs, true);
  observer_.report_keyring("publish", run_publish_command());
}

void Rotator::guard_filters(bool is_emergency) {
  filter_guard_.emplace(options_.inventory, keyring_, is_emergency,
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

// An excluded node that still receives traffic would issue or refuse cookies with the wrong keys.
void Rotator::check_excluded_nodes() const {
  const std::vector<InventoryNode>& nodes = options_.inventory.excluded_nodes;
  const std::vector<NodeStatus> earlier = fetch_statuses(nodes);
  if (std::ranges::none_of(earlier, &NodeStatus::has_reply)) return;
  sleep_ms(kTrafficSampleMs);
  const std::vector<NodeStatus> later = fetch_statuses(nodes);
  for (size_t index = 0; index < nodes.size(); ++index) {
    const auto rates = compute_rates(earlier[index], later[index]);
    if (!rates || rates->service_packets == 0) continue;
    throw std::runtime_error(
        fmt::format("cannot exclude {}: it receives {:.0f} packets/s; withdraw its route first",
                    nodes[index].name, rates->service_packets));
  }
}

void Rotator::check_publication(const Keyring& keyring, long timeout_ms, bool may_change_fleet) const {
  const std::vector<NodeStatus> statuses =
      fetch_statuses(options_.inventory.nodes, derive_status_keys(master_.read_keyring()), timeout_ms);
  std::vector<NodeProblem> problems = find_publication_blockers(keyring, statuses);
  if (problems.empty() && !may_change_fleet) problems = find_foreign_fleet(keyring, statuses);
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
  check_publication(keyring_, kUrgentStatusTimeoutMs);
  observer_.report_keyring("resume", keyring_);
  // It may be an interrupted emergency rotation.
  if (keyring_.get_phase() == RotationPhase::kStable) guard_filters(false);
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
  Keyring next = apply_next_step(keyring_, make_step_inputs(reports));
  if (step == RotationStep::kStage) check_publication(next, kStatusTimeoutMs);
  keyring_ = master_.update_keyring([&](const Keyring& keyring) {
    master_.check_unchanged(keyring_);
    if (step == RotationStep::kPurge && has_nodes())
      master_.set_unconfirmed_generation(keyring.generation + 1);
    return next;
  });
  observer_.report_keyring(get_name(step), keyring_);
  publish_keyring();
}

StepInputs Rotator::make_step_inputs(std::span<const NodeReport> reports) const {
  const int64_t local_time_ms = get_unix_time_ms() + keyring_.get_max_clock_skew_ms();
  return {.new_key = generate_key(keyring_),
          .rotation_time_ms = reports.empty() ? options_.rotation_time_ms.value_or(local_time_ms)
                                              : compute_rotation_time_ms(keyring_, reports)};
}

BaseKey Rotator::generate_key(const Keyring& keyring) const {
  return {.secret = generate_secret(),
          .parameters = options_.change_parameters(keyring.get_active_key().parameters)};
}

// Starts over as soon as another command changes the master copy, so that an older copy is never delivered
// after a newer one.
Keyring Rotator::run_publish_command() {
  const std::string node_names = fmt::to_string(fmt::join(get_node_names(options_.inventory.nodes), " "));
  Keyring published;
  while (published != master_.read_keyring()) {
    const FileDescriptor publication_lock = master_.lock_publications();
    published = master_.read_keyring();
    const auto check_progress = [&] {
      if (master_.read_keyring() != published) throw PublicationSuperseded();
      if (filter_guard_) filter_guard_->check_filters();
    };
    try {
      run_shell_command({.description = "the publish command",
                         .text = options_.inventory.publish_command,
                         .variables = {{"SYNTICK_KEYRING", master_.get_path()},
                                       {"SYNTICK_GENERATION", std::to_string(published.generation)},
                                       {"SYNTICK_NODES", node_names}},
                         .waits_for_background_jobs = true,
                         .on_wait = check_progress});
    } catch (const PublicationSuperseded&) {
      filter_guard_.reset();  // its keyring is out of date
    }
  }
  return published;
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
  wait_for_nodes(find_unconfirmed_nodes, options_.timeout_ms);
  master_.clear_unconfirmed_generation(keyring_.generation);
  observer_.report_confirmation(keyring_, options_.inventory.nodes.size());
}

// Polls all nodes each time: a node that confirmed earlier may since have restarted with another keyring.
std::vector<NodeReport> Rotator::wait_for_nodes(FindProblems& find_problems, int64_t timeout_ms) {
  const std::vector<StatusKey> keys = derive_status_keys(keyring_);
  const int64_t start_ms = get_monotonic_ms();
  while (true) {
    std::vector<NodeReport> reports = get_reports(fetch_statuses(options_.inventory.nodes, keys));
    master_.check_unchanged(keyring_);
    const std::vector<NodeProblem> problems = find_problems(keyring_, reports);
    const int64_t elapsed_ms = get_monotonic_ms() - start_ms;
    if (filter_guard_) filter_guard_->check_filters(problems.empty() || elapsed_ms >= timeout_ms);
    if (problems.empty()) return reports;
    if (elapsed_ms >= timeout_ms) {
      observer_.report_timeout(keyring_, problems);
      throw std::runtime_error(
          fmt::format("timed out at generation {} waiting for {} of {} nodes; repair them, or withdraw their "
                      "routes and pass --exclude, then run the command again",
                      keyring_.generation, problems.size(), reports.size()));
    }
    observer_.report_waiting(keyring_, problems);
    if (next_publish_monotonic_ms_ && get_monotonic_ms() >= *next_publish_monotonic_ms_) publish_keyring();
    sleep_ms(std::clamp(elapsed_ms / 10, kMinPollIntervalMs, kMaxPollIntervalMs));
  }
}

}  // namespace syntick
