// What observes the firewall's verdicts on reconstructed SYNs (server/bpf/firewall.hpp): the sentinels, and a
// program at the interface's egress. Like the steering program, they outlive the process.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "bpf/object.hpp"
#include "server/bpf/firewall_abi.hpp"
#include "server/sentinel.hpp"

namespace syntick::server {

// Those of this process.
class SynObservers {
 public:
  SynObservers(const BpfObject& object, uint32_t interface_index)
      : object_(object), interface_index_(interface_index) {}

  // Before attach().
  void set_key_lease(uint32_t key_lease_s) { key_lease_s_ = key_lease_s; }
  void attach();
  // Replaces those that `ss --kill` has destroyed.
  void restore_sentinels();

 private:
  const BpfObject& object_;
  uint32_t interface_index_;
  uint32_t key_lease_s_ = 0;
  bool has_egress_program_ = false;
  std::array<std::optional<Sentinel>, kSentinelKindCount> sentinels_;
};

// Those that another process has left on an interface.
class AttachedSynObservers {
 public:
  // Requires CAP_SYS_ADMIN.
  AttachedSynObservers(uint32_t interface_index, const std::vector<FileDescriptor>& steering_programs);

  void remove();

 private:
  uint32_t interface_index_;
  std::vector<FileDescriptor> egress_programs_;
  std::vector<uint16_t> sentinel_ports_;
};

}  // namespace syntick::server
