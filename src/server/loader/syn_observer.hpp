// Observes the firewall's verdicts on reconstructed SYNs (server/bpf/netfilter.bpf.cpp).
#pragma once

#include <array>
#include <vector>

#include "base/file_descriptor.hpp"
#include "bpf/object.hpp"
#include "cookie/cookie.hpp"
#include "server/abi/firewall.hpp"

namespace syntick::server {

// Its links and its listener end with their last descriptor, and the steering program then defers.
class SynObserver {
 public:
  // Needs the capabilities that load a BPF program. `steering_object` is loaded.
  SynObserver(const BpfObject& steering_object, const SipKey& hash_key);

  bool is_attached(bool is_ipv4) const { return is_attached_[is_ipv4]; }
  // Returns the priority of the program in INPUT.
  int attach_programs(bool is_ipv4);
  // Replaces those that `ss --kill` has destroyed.
  void restore_sockets();
  // Replaces an earlier process's descriptors in systemd's store, which outlasts a crash or a restart.
  void store_descriptors();

 private:
  BpfObject object_;
  std::array<FileDescriptor, kObserverSocketCount> sockets_;
  std::vector<FileDescriptor> links_;
  std::array<bool, 2> is_attached_{};  // by is_ipv4
  bool is_stored_ = false;
};

}  // namespace syntick::server
