// Returns segments to Linux through a TAP device that exists only while the process does.
#pragma once

#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "server/frame_queue.hpp"

namespace syntick::kernel {

class Injector {
 public:
  // The device is also the lock of `interface`: throws if another process serves it.
  explicit Injector(const Interface& interface);

  void attach_program(int program) const;
  // Linux normally processes the segment before this returns. False if the device refused it.
  bool inject_frame(const EthernetHeader& header, PacketView packet, const Command& command) const;

 private:
  std::string name_;
  FileDescriptor device_;
};

}  // namespace syntick::kernel
