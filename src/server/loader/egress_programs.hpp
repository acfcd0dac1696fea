// The program at the egress of the replies' interfaces (server/bpf/firewall/egress.hpp). Like the steering
// program, it outlives the process.
#pragma once

#include <set>
#include <vector>

#include "bpf/object.hpp"
#include "server/loader/attachment.hpp"

namespace syntick::server {

// Those of this process.
class EgressPrograms {
 public:
  explicit EgressPrograms(const BpfObject& object) : object_(object) {}

  // Skips the interfaces that have the program.
  void attach_programs(const std::set<uint32_t>& interface_indexes);

 private:
  const BpfObject& object_;
  std::set<uint32_t> interface_indexes_;
};

// Those that another process has left for a service interface.
class AttachedEgressPrograms {
 public:
  // Requires CAP_SYS_ADMIN.
  explicit AttachedEgressPrograms(uint32_t service_interface_index);

  void detach_programs();

 private:
  struct Attachment {
    uint32_t interface_index;
    TcxHook hook;
    FileDescriptor program;
  };

  std::vector<Attachment> attachments_;
};

}  // namespace syntick::server
