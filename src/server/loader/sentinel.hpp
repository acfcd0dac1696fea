// The socket to which the steering program assigns its reconstructed SYNs
// (server/bpf/firewall/submission.hpp).
#pragma once

#include <cstdint>

#include "base/file_descriptor.hpp"

namespace syntick::server {

// A loopback TCP socket that is connected to itself, and whose socket filter records and drops every segment.
// Its own FIN is therefore never acknowledged, so it keeps working after the process has exited.
class Sentinel {
 public:
  // The socket outlives this object by `orphan_timeout_s`, and keeps its network namespace alive meanwhile.
  Sentinel(int filter_program, bool is_transparent, uint32_t orphan_timeout_s);

  uint16_t get_port() const { return port_; }
  bool is_established() const;

 private:
  FileDescriptor socket_;
  uint16_t port_ = 0;
};

void destroy_sentinel(uint16_t port);

}  // namespace syntick::server
