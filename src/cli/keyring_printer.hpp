// The output of `syntick keys`, as text or JSON lines. Shows fingerprints, never secrets.
#pragma once

#include "fleet/rotation/rotator.hpp"

namespace syntick {

class KeyringPrinter final : public RotationObserver {
 public:
  explicit KeyringPrinter(bool prints_json) : prints_json_(prints_json) {}

  void report_keyring(std::string_view action, const Keyring& keyring) override;
  void report_waiting(const Keyring& keyring, std::span<const NodeProblem> nodes) override;
  void report_timeout(const Keyring& keyring, std::span<const NodeProblem> nodes) override;
  void report_confirmation(const Keyring& keyring, size_t node_count) override;
  void report_refusal(const Keyring& keyring, std::span<const NodeProblem> nodes) override;
  void report_ejection(const NodeProblem& filter) override;

 private:
  void print_nodes(std::string_view event, const Keyring& keyring, std::span<const NodeProblem> nodes,
                   size_t max_name_count) const;

  bool prints_json_;
  int64_t last_print_monotonic_ms_ = 0;
  std::vector<std::string> printed_names_;
};

}  // namespace syntick
