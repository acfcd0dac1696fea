// Submits segments to the steering program through a TAP device that exists only while the process does.
#pragma once

#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "server/bpf/abi.hpp"

namespace syntick::server {

class Injector {
 public:
  // The device is also the lock of `interface`: throws if another process serves it.
  explicit Injector(const Interface& interface);

  void attach_program(int program) const;
  // Also undoes an `ip link set down`.
  void set_device_up() const;

  // Submits the deferral's segment without its payload. Linux normally processes it before this returns.
  // False if the device refused it.
  bool inject_bare_ack(const Deferral& deferral, Tag tag) const;

 private:
  std::string name_;
  FileDescriptor device_;
};

// True if some `syntick server` process has an Injector for the interface.
bool has_server_process(uint32_t interface_index);

}  // namespace syntick::server
