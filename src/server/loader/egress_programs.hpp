// The program at the egress of the replies' interfaces (server/bpf/firewall/egress.hpp). Like the steering
// program, it outlives the process.
#pragma once

#include <vector>

#include "server/loader/attachment.hpp"

namespace syntick::server {

inline constexpr char kEgressProgramName[] = "syntick_egress";

// Does nothing if the interface has been deleted meanwhile.
void attach_egress_program(uint32_t interface_index, int program);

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
