// A TUN device, through which real Linux sockets reach the lab's fleet.
#pragma once

#include <span>
#include <string>

#include "base/file_descriptor.hpp"
#include "packet/bytes.hpp"

namespace syntick::lab {

// The device exists as long as this object. The caller configures it, and may move it to a namespace.
class TunDevice {
 public:
  // Fails if a device of that name exists. Throws std::system_error.
  explicit TunDevice(std::string name);

  int get_descriptor() const { return descriptor_.get(); }
  // Returns an empty packet if none is queued.
  PacketView read_packet(std::span<uint8_t> buffer) const;
  void write_packet(PacketView packet) const;

 private:
  FileDescriptor descriptor_;
};

}  // namespace syntick::lab
