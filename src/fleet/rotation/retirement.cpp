#include "fleet/rotation/retirement.hpp"

#include <algorithm>

#include "fleet/nodes/inventory.hpp"
#include "fleet/rotation/master_copy.hpp"
#include "fleet/rotation/rotation.hpp"
#include "keyring/report_file.hpp"

namespace syntick {
namespace {

// A `keys` command that waits for the activation, perhaps on another machine, goes first.
constexpr int64_t kMinRetirementDelayMs = 5000;

ReportFile open_activation_file(const std::string& keyring_path) {
  return ReportFile(keyring_path + ".activated");
}

std::optional<int64_t> read_rotation_time_ms(const std::string& keyring_path, const Keyring& master) {
  const KeyringReport record = open_activation_file(keyring_path).read_report();
  return equals_master(master, record) ? std::optional(record.unix_time_ms) : std::nullopt;
}

}  // namespace

void record_activation(const std::string& keyring_path, const Keyring& master,
                       std::span<const NodeReport> reports) {
  if (master.get_phase() != RotationPhase::kActivated || !find_step_blockers(master, reports).empty()) return;
  KeyringReport record = reports.front().keyring;
  record.unix_time_ms = compute_rotation_time_ms(master, reports);
  open_activation_file(keyring_path).write_report(record);
}

bool is_retirement_overdue(const Keyring& master, std::span<const NodeReport> reports) {
  const int64_t window_ms = master.keys.front().parameters.get_validity_ms() + kMinRetirementDelayMs;
  return master.get_phase() == RotationPhase::kActivated &&
         std::ranges::any_of(reports, [&](const NodeReport& report) {
           return holds_master(master, report) && report.keyring.activation_age_ms > window_ms;
         });
}

bool retire_previous_key(const std::string& keyring_path, const std::string& inventory_path,
                         const Keyring& master, std::vector<NodeReport> reports) {
  // `reports` lacks the excluded nodes, and those that were added since the last reload.
  if (!std::ranges::equal(read_inventory(inventory_path).nodes, reports, {}, &InventoryNode::name,
                          &NodeReport::name))
    return false;

  MasterCopy copy(keyring_path);
  const size_t silent_count =
      std::erase_if(reports, [](const NodeReport& report) { return !report.keyring.is_loaded(); });
  if (reports.empty() || !find_step_blockers(master, reports).empty() ||
      copy.find_unconfirmed_rotation(master.generation) != RotationKind::kActivated)
    return false;

  int64_t rotation_time_ms = compute_rotation_time_ms(master, reports);
  const std::optional<int64_t> recorded_time_ms = read_rotation_time_ms(copy.get_path(), master);
  if (silent_count > 0) {
    if (!recorded_time_ms) return false;
    rotation_time_ms = std::max(rotation_time_ms, *recorded_time_ms);
  } else if (!recorded_time_ms) {
    record_activation(copy.get_path(), master, reports);
  }

  const int64_t delay_ms =
      std::max(kMinRetirementDelayMs, master.keys.front().parameters.get_validity_ms() / 4);
  const auto is_recent = [&](const NodeReport& report) {
    return report.keyring.activation_age_ms < delay_ms;
  };
  if (std::ranges::any_of(reports, is_recent) || !copy.try_lock_rotation()) return false;
  copy.update_keyring([&](const Keyring&) {
    copy.check_unchanged(master);
    copy.set_unconfirmed_generation(master.generation + 1, RotationKind::kRetiredByWatch);
    return apply_next_step(master, {.rotation_time_ms = rotation_time_ms});
  });
  return true;
}

}  // namespace syntick
