#include "fleet/rotation/rotation.hpp"

#include <algorithm>
#include <limits>

#include <fmt/core.h>

#include "keyring/schedule.hpp"

namespace syntick {
namespace {

std::optional<std::string> find_confirmation_problem(const Keyring& master, const NodeReport& report) {
  if (auto problem = find_authentication_problem(master, report)) return problem;
  const KeyringReport& keyring = report.keyring;
  // With a failing source the node would miss the next step, or restart with another keyring.
  if (!keyring.read_error.empty()) return "its keyring source fails: " + keyring.read_error;
  if (keyring.generation != master.generation) {
    return fmt::format("has generation {}, expected {}{}", keyring.generation, master.generation,
                       keyring.generation > master.generation ? "; the master copy is out of date" : "");
  }
  if (!keyring.has_keys_of(master)) {
    return fmt::format("has other keys than the master copy in generation {}", master.generation);
  }
  for (const KeyReport& key : keyring.keys) {
    if (!report.is_authenticated_by(key.fingerprint)) {
      return fmt::format("its status reply has no correct MAC for key {}",
                         format_fingerprint(key.fingerprint));
    }
  }
  return std::nullopt;
}

std::vector<NodeProblem> find_unexpired_nodes(std::span<const NodeReport> reports) {
  std::vector<NodeProblem> problems;
  for (const NodeReport& report : reports) {
    const KeyReport& key = report.keyring.keys.front();
    if (key.is_expired) continue;
    const int64_t remaining_ms = key.expiry_unix_time_ms.value_or(0) - report.keyring.unix_time_ms;
    problems.push_back(
        {report.name, fmt::format("the previous key expires in {} s", (remaining_ms + 999) / 1000)});
  }
  return problems;
}

}  // namespace

std::string_view get_name(RotationStep step) {
  constexpr std::string_view kNames[] = {"stage", "activate", "retire", "purge"};
  return kNames[static_cast<size_t>(step)];
}

RotationStep get_next_step(const Keyring& keyring) { return static_cast<RotationStep>(keyring.get_phase()); }

Keyring apply_next_step(Keyring keyring, const StepInputs& inputs) {
  std::vector<BaseKey>& keys = keyring.keys;
  keyring.last_previous_slot.reset();
  switch (get_next_step(keyring)) {
    case RotationStep::kStage:
      keys.push_back(inputs.new_key);
      keys.back().role = KeyRole::kStaged;
      break;
    case RotationStep::kActivate:
      keys.front().role = KeyRole::kPrevious;
      keys.back().role = KeyRole::kActive;
      if (inputs.latest_clock_ms)
        keyring.last_previous_slot = get_delivery_slot(keys.front().parameters, *inputs.latest_clock_ms);
      break;
    case RotationStep::kRetire:
      keys.front().expiry_unix_time_ms = inputs.rotation_time_ms + keys.front().parameters.get_validity_ms();
      break;
    case RotationStep::kPurge:
      keys.erase(keys.begin());
      break;
  }
  ++keyring.generation;
  return keyring;
}

int64_t get_activation_delay_ms(const FleetParameters& parameters, int64_t latest_clock_ms,
                                int64_t delivery_ms) {
  if (delivery_ms <= kMaxDeliverySpreadMs) return 0;
  const int64_t slot_length_ms = parameters.get_slot_length_ms();
  const int64_t remaining_ms =
      (get_delivery_slot(parameters, latest_clock_ms) + 1) * slot_length_ms - latest_clock_ms;
  // The next delivery may be slower. From a slot's last moments on, the step names the next one.
  return remaining_ms < std::min(delivery_ms * 3 / 2, slot_length_ms) ? remaining_ms - kMaxDeliverySpreadMs
                                                                      : 0;
}

Keyring replace_all_keys(Keyring keyring, const BaseKey& new_key) {
  keyring.keys = {{.secret = new_key.secret, .parameters = new_key.parameters}};
  keyring.last_previous_slot.reset();
  ++keyring.generation;
  return keyring;
}

FleetParameters recover_parameters(const Keyring& master, std::span<const NodeReport> reports) {
  FleetParameters parameters = master.get_active_key().parameters;
  std::vector<FleetParameters> reported;
  for (const NodeReport& report : reports) {
    if (report.is_authenticated()) return parameters;
    const KeyringReport& keyring = report.keyring.get_last_keyring();
    if (equals_master(master, keyring)) return parameters;
    const KeyReport* key = keyring.find_active_key();
    if (key != nullptr && keyring.fleet_id == master.fleet_id) reported.push_back(key->parameters);
  }
  if (reported.empty()) return parameters;
  const FleetParameters& fleet = *std::ranges::max_element(
      reported, {},
      [&](const FleetParameters& candidate) { return std::ranges::count(reported, candidate); });
  const FleetParameters defaults;
  for (const auto member : {&ServerOptions::mss, &ServerOptions::window}) {
    if (parameters.server.*member == defaults.server.*member)
      parameters.server.*member = fleet.server.*member;
  }
  for (const auto member : {&FleetParameters::validity_s, &FleetParameters::max_clock_skew_s}) {
    if (parameters.*member == defaults.*member) parameters.*member = fleet.*member;
  }
  if (parameters.server.window_scale == defaults.server.window_scale)
    parameters.server.window_scale = fleet.server.window_scale;
  parameters.server.disabled_options |= fleet.server.disabled_options;
  return parameters;
}

std::vector<NodeProblem> find_unconfirmed_nodes(const Keyring& master, std::span<const NodeReport> reports) {
  std::vector<NodeProblem> problems;
  for (const NodeReport& report : reports) {
    if (auto reason = find_confirmation_problem(master, report)) {
      problems.push_back({report.name, std::move(*reason)});
    }
  }
  return problems;
}

std::vector<NodeProblem> find_unfinished_nodes(const Keyring& master, std::span<const NodeReport> reports) {
  std::vector<NodeProblem> problems = find_unconfirmed_nodes(master, reports);
  if (!problems.empty()) return problems;
  for (const NodeReport& report : reports) {
    if (report.keyring.is_activation_pending)
      problems.push_back({report.name, "issues with the previous key until its slot ends"});
  }
  return problems;
}

std::vector<NodeProblem> find_step_blockers(const Keyring& master, std::span<const NodeReport> reports) {
  std::vector<NodeProblem> problems = find_unfinished_nodes(master, reports);
  if (!problems.empty()) return problems;
  if (get_next_step(master) == RotationStep::kPurge) return find_unexpired_nodes(reports);
  return find_clock_outliers(reports, master.get_max_clock_skew_ms());
}

int64_t compute_rotation_time_ms(const Keyring& master, std::span<const NodeReport> reports) {
  // Bounds on the last activation in the operator's time, and on all clock offsets.
  int64_t min_activation_ms = std::numeric_limits<int64_t>::min();
  int64_t max_activation_ms = std::numeric_limits<int64_t>::min();
  int64_t min_offset_ms = std::numeric_limits<int64_t>::max();
  int64_t max_offset_ms = std::numeric_limits<int64_t>::min();
  for (const NodeReport& report : reports) {
    min_activation_ms =
        std::max(min_activation_ms, report.request_time_ms - report.keyring.activation_age_ms);
    max_activation_ms = std::max(max_activation_ms, report.reply_time_ms - report.keyring.activation_age_ms);
    min_offset_ms = std::min(min_offset_ms, report.get_min_clock_offset_ms());
    max_offset_ms = std::max(max_offset_ms, report.get_max_clock_offset_ms());
  }
  // The second term wins only if the spread is within measurement error of the skew. A key that outlives its
  // window by that error is then better than one that refuses a genuine cookie.
  return std::max(min_activation_ms + min_offset_ms + master.get_max_clock_skew_ms(),
                  max_activation_ms + max_offset_ms);
}

bool supersedes_master(const Keyring& master, const KeyringReport& keyring) {
  return keyring.fleet_id == master.fleet_id && keyring.generation >= master.generation &&
         !equals_master(master, keyring);
}

bool equals_master(const Keyring& master, const KeyringReport& keyring) {
  return keyring.fleet_id == master.fleet_id && keyring.generation == master.generation &&
         keyring.has_keys_of(master);
}

bool holds_master(const Keyring& master, const NodeReport& report) {
  return report.is_authenticated() && equals_master(master, report.keyring);
}

bool has_record_conflict(const Keyring& master, const NodeReport& report) {
  return report.keyring.recorded && report.keyring.recorded->forbids_keyring(master);
}

bool is_record_ignored(const Keyring& master, const NodeReport& report, std::span<const NodeReport> reports) {
  const auto has_conflict = [&](const NodeReport& other) { return has_record_conflict(master, other); };
  return report.keyring.recorded &&
         (!has_conflict(report) || std::ranges::count_if(reports, &NodeReport::is_authenticated) >
                                       std::ranges::count_if(reports, has_conflict));
}

bool is_behind_master(const Keyring& master, const NodeReport& report) {
  const KeyringReport& keyring = report.keyring;
  // Without an error, it has not finished its first read.
  if (!keyring.is_loaded()) return !keyring.read_error.empty();
  return keyring.fleet_id == master.fleet_id && keyring.generation < master.generation;
}

bool is_master_in_use(const Keyring& master, std::span<const NodeReport> reports) {
  if (std::ranges::none_of(reports, &KeyringReport::is_loaded, &NodeReport::keyring)) return true;
  const auto is_ahead = [&](const NodeReport& report) { return supersedes_master(master, report.keyring); };
  return std::ranges::none_of(reports, is_ahead) &&
         std::ranges::any_of(reports, [&](const NodeReport& report) { return holds_master(master, report); });
}

}  // namespace syntick
