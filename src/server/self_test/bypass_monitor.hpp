// Finds the services whose handshakes arrive on another interface than the server's, where the steering
// program cannot see them. The cost does not depend on the number of connections.
#pragma once

#include <array>
#include <future>
#include <map>

#include "base/file_descriptor.hpp"
#include "bpf/object.hpp"
#include "server/abi/observers.hpp"
#include "server/host/requirements.hpp"

namespace syntick::server {

class BypassMonitor {
 public:
  // Needs the capabilities that load a BPF program.
  BypassMonitor(Interface first_interface, const InterfaceTable& interfaces);

  // Call about twice a second.
  void add_problems(const ServiceSet& services, const LiveKeys& keys, HostReport& report);

 private:
  struct ServiceState {
    Service service{};
    int64_t own_arrival_ms = 0;
    int64_t other_arrival_ms = 0;
    uint32_t other_interface_index = 0;
    // Of the latest valid completion on another interface.
    int64_t completion_ms = 0;
    uint32_t completion_interface_index = 0;
  };

  void read_arrivals(uint32_t service_index, int64_t now_ms);
  void read_ack(const ServiceReport& service, const LiveKeys& keys, int64_t now_ms);
  void sample_acks(uint32_t interface_index);

  Interface interface_;
  BpfObject object_;
  std::shared_ptr<BypassState> shared_state_;
  FileDescriptor link_;
  std::array<ServiceState, kMaxServices> states_{};
  // By interface index. Each is attached on a thread, because that waits for the kernel's RTNL lock.
  std::map<uint32_t, std::future<FileDescriptor>> sampler_links_;
};

}  // namespace syntick::server
