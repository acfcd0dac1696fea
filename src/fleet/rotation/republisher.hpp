// For `syntick watch`: delivers the keyring to the nodes that lack it, such as those that have rebooted,
// and runs the `retire` step of an interrupted rotation.
#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "fleet/nodes/node_status.hpp"
#include "fleet/rotation/keyring_record.hpp"

namespace syntick {

class KeyringRepublisher {
 public:
  // Delivers and retires nothing if `inventory` has no publish_command.
  KeyringRepublisher(std::string keyring_path, const Inventory& inventory)
      : keyring_path_(std::move(keyring_path)),
        inventory_path_(inventory.path),
        command_(inventory.publish_command) {}

  // Call after each poll. The command runs on another thread, which logs its failure.
  void update_nodes(const Keyring& master, std::span<const NodeStatus> statuses, const KeyringRecord& record);

 private:
  struct Delivery {
    int64_t start_ms;  // when the node was first seen without the keyring
    int64_t next_attempt_ms;
  };

  void retire_key(const Keyring& master, const std::vector<NodeReport>& reports);
  void publish_keyring(const std::stop_token& stop_token, const std::vector<InventoryNode>& nodes);

  const std::string keyring_path_;
  const std::string inventory_path_;
  const std::string command_;
  int64_t next_retirement_attempt_ms_ = 0;      // owned by thread_ while is_busy_
  int64_t overdue_generation_ = 0;              // of the last warning
  int64_t withheld_generation_ = 0;             // of the last warning
  std::map<std::string, Delivery> deliveries_;  // by node name
  std::atomic<bool> is_busy_ = false;
  std::jthread thread_;
};

}  // namespace syntick
