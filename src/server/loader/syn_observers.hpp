// What observes the firewall's verdicts on reconstructed SYNs (server/bpf/firewall/submission.hpp): the
// sentinels, and programs at the egress of the replies' interfaces and on the loopback device. Like the
// steering program, they outlive the process.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <vector>

#include "bpf/object.hpp"
#include "server/abi/firewall.hpp"
#include "server/loader/sentinel.hpp"

namespace syntick::server {

// Those of this process.
class SynObservers {
 public:
  explicit SynObservers(const BpfObject& object) : object_(object) {}

  // Attaches the egress program to those interfaces that lack it, and the loopback device's program.
  void observe_replies(const std::set<uint32_t>& interface_indexes);
  // Creates them, and replaces those that `ss --kill` has destroyed.
  void restore_sentinels();

 private:
  const BpfObject& object_;
  std::set<uint32_t> egress_indexes_;
  bool has_loopback_program_ = false;
  std::array<std::optional<Sentinel>, kSentinelKindCount> sentinels_;
};

// Those that another process has left for a service interface.
class AttachedSynObservers {
 public:
  // Requires CAP_SYS_ADMIN.
  AttachedSynObservers(uint32_t interface_index, const std::vector<FileDescriptor>& steering_programs);

  void remove();

 private:
  std::vector<std::pair<uint32_t, FileDescriptor>> egress_programs_;  // each after its interface index
  std::vector<FileDescriptor> loopback_programs_;
  std::vector<uint16_t> sentinel_ports_;
};

}  // namespace syntick::server
