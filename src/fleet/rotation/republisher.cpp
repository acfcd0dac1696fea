#include "fleet/rotation/republisher.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "fleet/rotation/publication.hpp"
#include "fleet/rotation/retirement.hpp"
#include "fleet/rotation/rotation.hpp"

namespace syntick {
namespace {

constexpr int64_t kMinDeliveryIntervalMs = 2000;
constexpr int64_t kMaxDeliveryIntervalMs = 60'000;
constexpr int64_t kRetirementIntervalMs = 1000;
constexpr int64_t kRetirementRetryIntervalMs = 10'000;

// Whether a command wrote `master` after checking the nodes, and has not seen them confirm it.
bool is_step_unconfirmed(const std::string& keyring_path, const Keyring& master) try {
  return MasterCopy(keyring_path).find_unconfirmed_rotation(master.generation).has_value();
} catch (const std::exception&) {
  return false;
}

}  // namespace

void KeyringRepublisher::update_nodes(const Keyring& master, std::span<const NodeStatus> statuses,
                                      const KeyringRecord& record) {
  if (is_busy_ || record.is_master_outdated(master)) return;
  const int64_t now_ms = get_monotonic_ms();
  std::vector<InventoryNode> due_nodes;
  const std::vector<NodeReport> reports = get_reports(statuses);
  // Otherwise an operator may be replacing the fleet.
  const bool has_majority =
      2 * std::ranges::count_if(reports, &NodeReport::is_authenticated) > std::ssize(reports);
  for (const NodeStatus& status : statuses) {
    const KeyringReport& keyring = status.report.keyring;
    const bool is_foreign = has_majority && keyring.is_loaded() && keyring.fleet_id != master.fleet_id;
    if ((!is_foreign && !is_behind_master(master, status.report)) ||
        has_record_conflict(master, status.report)) {
      deliveries_.erase(status.node.name);
      continue;
    }
    // In a rotation, each node is behind until it rereads its source.
    const int64_t delay_ms = keyring.is_loaded() ? kSourceRereadTimeMs : 0;
    const auto entry = deliveries_.try_emplace(status.node.name, Delivery{now_ms, now_ms + delay_ms}).first;
    if (now_ms >= entry->second.next_attempt_ms) due_nodes.push_back(status.node);
  }
  if (is_retirement_overdue(master, reports) &&
      std::exchange(overdue_generation_, master.generation) != master.generation) {
    log_warning("the previous key of generation {} has no expiry yet; run `syntick keys rotate`",
                master.generation);
  }
  if (command_.empty()) return;
  if (due_nodes.empty()) {
    if (master.get_phase() != RotationPhase::kActivated || now_ms < next_retirement_attempt_ms_) return;
    next_retirement_attempt_ms_ = now_ms + kRetirementIntervalMs;
    is_busy_ = true;
    thread_ = std::jthread(&KeyringRepublisher::retire_key, this, master, reports);
    return;
  }
  if (!record.was_master_used(master) && !is_master_in_use(master, reports) &&
      !is_step_unconfirmed(keyring_path_, master)) {
    if (std::exchange(withheld_generation_, master.generation) != master.generation) {
      log_warning(
          "not publishing keyring generation {}, which no node has held, to {}; run `syntick keys publish`",
          master.generation, fmt::join(get_node_names(due_nodes), ", "));
    }
    return;
  }
  for (const InventoryNode& node : due_nodes) {
    Delivery& delivery = deliveries_.at(node.name);
    delivery.next_attempt_ms =
        now_ms + std::clamp((now_ms - delivery.start_ms) / 4, kMinDeliveryIntervalMs, kMaxDeliveryIntervalMs);
  }
  log_info("publishing keyring generation {} to {}", master.generation,
           fmt::join(get_node_names(due_nodes), ", "));
  is_busy_ = true;
  thread_ = std::jthread(std::bind_front(&KeyringRepublisher::publish_keyring, this), std::move(due_nodes));
}

void KeyringRepublisher::retire_key(const Keyring& master, const std::vector<NodeReport>& reports) {
  try {
    if (retire_previous_key(keyring_path_, inventory_path_, master, reports))
      log_info("retired the previous key of a stopped rotation; run `syntick keys rotate` to purge it");
  } catch (const std::exception& error) {
    log_warning("cannot retire the previous key of a stopped rotation: {}", error.what());
    next_retirement_attempt_ms_ += kRetirementRetryIntervalMs;
  }
  is_busy_ = false;
}

void KeyringRepublisher::publish_keyring(const std::stop_token& stop_token,
                                         const std::vector<InventoryNode>& nodes) {
  const auto check_stop = [&](const Keyring&) {
    if (stop_token.stop_requested()) throw std::runtime_error("interrupted by a stop or a reload");
  };
  try {
    publish_master_copy(MasterCopy(keyring_path_),
                        {.command = command_, .nodes = nodes, .is_unattended = true, .on_wait = check_stop});
  } catch (const std::exception& error) {
    log_warning("cannot publish the keyring to {}: {}", fmt::join(get_node_names(nodes), ", "), error.what());
  }
  is_busy_ = false;
}

}  // namespace syntick
