// Submits segments to the steering program through a TAP device that exists only while the process does.
#pragma once

#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "server/abi/settings.hpp"

namespace syntick::server {

// One for each running `syntick server` process of this network namespace.
std::vector<Interface> list_injection_devices();

class Injector {
 public:
  // The device is also the lock of the network namespace: throws if another process serves it.
  explicit Injector(const Interface& first_interface);
  // A device that locks nothing, for `check --host`.
  Injector();

  const std::string& get_name() const { return name_; }
  void attach_program(int program) const;
  // Also undoes an `ip link set down`. If the device is gone, the exception is no std::system_error, so it
  // ends the process.
  void set_device_up() const;

  // Linux normally processes the segment, which has no payload, before this returns. False if the device
  // refused it. `mac_addresses` is the frame's destination, then its source.
  bool inject_segment(const Segment& segment, uint32_t interface_index, const uint8_t* mac_addresses,
                      Stage stage) const;
  // The same for the deferral's segment without its payload.
  bool inject_bare_ack(const Deferral& deferral, Stage stage) const;

 private:
  explicit Injector(std::string name);

  std::string name_;
  FileDescriptor device_;
  uint32_t first_interface_index_ = 0;
};

}  // namespace syntick::server
