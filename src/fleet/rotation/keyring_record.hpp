// The latest keyring that `syntick watch` has seen on a node. It is kept in MASTER.seen, because rebooted
// nodes without their own record cannot show that the master copy's keys were revoked. Holds no secret.
#pragma once

#include "fleet/nodes/node_report.hpp"
#include "keyring/report_file.hpp"

namespace syntick {

class KeyringRecord {
 public:
  // Starts empty, with a warning, if the file is invalid.
  explicit KeyringRecord(const std::string& keyring_path);

  // Call after each poll. Works from memory while the file cannot be written.
  void update_keyring(const Keyring& master, std::span<const NodeReport> reports);

  const KeyringReport& get_keyring() const { return keyring_; }
  bool is_master_outdated(const Keyring& master) const;
  // Whether a node has held exactly `master`.
  bool was_master_used(const Keyring& master) const;

 private:
  ReportFile file_;
  KeyringReport keyring_;
};

}  // namespace syntick
