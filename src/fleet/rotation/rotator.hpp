// Carries out the steps of fleet/rotation/rotation.hpp on a master copy and a fleet.
#pragma once

#include <functional>

#include "fleet/nodes/inventory.hpp"
#include "fleet/nodes/node_status.hpp"
#include "fleet/rotation/master_copy.hpp"
#include "fleet/rotation/rotation.hpp"
#include "fleet/rotation/stale_filter_guard.hpp"

namespace syntick {

class RotationObserver {
 public:
  virtual ~RotationObserver() = default;

  // `action` is a step's name, "emergency", "publish", or "resume" if the master copy already held `keyring`.
  virtual void report_keyring(std::string_view action, const Keyring& keyring) = 0;
  // Called after every poll that does not end the wait.
  virtual void report_waiting(const Keyring& keyring, std::span<const NodeProblem> nodes) = 0;
  virtual void report_timeout(const Keyring& keyring, std::span<const NodeProblem> nodes) = 0;
  virtual void report_confirmation(const Keyring& keyring, size_t node_count) = 0;
  virtual void report_refusal(const Keyring& keyring, std::span<const NodeProblem> nodes) = 0;
  virtual void report_ejection(const NodeProblem& filter) = 0;
};

struct RotationOptions {
  std::string keyring_path;
  Inventory inventory;  // without nodes, no step is checked or confirmed
  int64_t timeout_ms;   // of each wait, not counting the validity window
  // Gives the new key's parameters from the present ones.
  std::function<FleetParameters(FleetParameters)> change_parameters;
  std::optional<int64_t> rotation_time_ms;  // for kRetire without nodes
};

// Every operation throws if it cannot finish, and can then be run again.
class Rotator {
 public:
  Rotator(RotationOptions options, RotationObserver& observer);

  void run_step(RotationStep step);
  void run_rotation();
  void run_emergency_rotation();
  // Publishes the master copy as it is, and waits for no node.
  void run_publication();

 private:
  using FindProblems = std::vector<NodeProblem>(const Keyring&, std::span<const NodeReport>);

  bool has_nodes() const { return !options_.inventory.nodes.empty(); }
  void guard_filters();
  void begin_planned_change();
  std::vector<NodeProblem> report_excluded_nodes() const;
  void check_excluded_nodes();
  std::vector<NodeStatus> poll_nodes(long timeout_ms) const;
  std::vector<NodeStatus> poll_nodes_urgently() const;
  void check_publication(const Keyring& keyring, std::span<const NodeStatus> statuses) const;
  void resume_rotation();
  void take_next_step();
  bool delay_activation(const std::vector<NodeReport>& reports) const;
  StepInputs make_step_inputs(std::vector<NodeReport> reports) const;
  BaseKey generate_key(const Keyring& keyring) const;
  Keyring run_publish_command();
  void publish_keyring();
  void confirm_keyring();
  std::vector<NodeReport> wait_for_nodes(FindProblems& find_problems, int64_t timeout_ms);

  RotationOptions options_;
  RotationObserver& observer_;
  MasterCopy master_;
  Keyring keyring_;
  std::optional<StaleFilterGuard> filter_guard_;      // in an emergency rotation
  std::optional<int64_t> next_publish_monotonic_ms_;  // set while the publish command is due
  std::optional<int64_t> staging_monotonic_ms_;       // when this command began to publish `stage`
  std::optional<int64_t> exclusion_monotonic_ms_;     // when the excluded nodes were checked
};

}  // namespace syntick
