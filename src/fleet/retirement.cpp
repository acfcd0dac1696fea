#include "fleet/retirement.hpp"

#include <algorithm>

#include "fleet/inventory.hpp"
#include "fleet/master_copy.hpp"
#include "fleet/rotation.hpp"

namespace syntick {
namespace {

// A `keys` command that waits for the activation, perhaps on another machine, goes first.
constexpr int64_t kMinRetirementDelayMs = 5000;

}  // namespace

bool is_retirement_overdue(const Keyring& master, std::span<const NodeReport> reports) {
  if (master.get_phase() != RotationPhase::kActivated || !find_step_blockers(master, reports).empty())
    return false;
  const int64_t delay_ms =
      std::max(kMinRetirementDelayMs, master.keys.front().parameters.get_validity_ms() / 4);
  const auto is_recent = [&](const NodeReport& report) {
    return report.keyring.activation_age_ms < delay_ms;
  };
  return std::ranges::none_of(reports, is_recent);
}

bool retire_previous_key(const std::string& keyring_path, const std::string& inventory_path,
                         const Keyring& master, std::span<const NodeReport> reports) {
  // `reports` lacks the excluded nodes, and those that were added since the last reload.
  if (!std::ranges::equal(read_inventory(inventory_path).nodes, reports, {}, &InventoryNode::name,
                          &NodeReport::name))
    return false;

  MasterCopy copy(keyring_path);
  if (copy.find_unconfirmed_rotation(master.generation) != RotationKind::kActivated ||
      !copy.try_lock_rotation())
    return false;
  copy.update_keyring([&](const Keyring&) {
    copy.check_unchanged(master);
    copy.set_unconfirmed_generation(master.generation + 1, RotationKind::kPlanned);
    return apply_next_step(master, {.rotation_time_ms = compute_rotation_time_ms(master, reports)});
  });
  return true;
}

}  // namespace syntick
