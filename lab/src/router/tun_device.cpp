#include "router/tun_device.hpp"

#include <linux/if_tun.h>

#include <algorithm>

#include "base/tun_device.hpp"

namespace syntick::lab {

TunDevice::TunDevice(std::string name) : descriptor_(create_tun_device(name, IFF_TUN)) {}

PacketView TunDevice::read_packet(std::span<uint8_t> buffer) const {
  const ssize_t size = read(descriptor_.get(), buffer.data(), buffer.size());
  return {buffer.data(), static_cast<uint32_t>(std::max<ssize_t>(size, 0))};
}

void TunDevice::write_packet(PacketView packet) const {
  // A write fails while the device is down, which is packet loss as on any link.
  [[maybe_unused]] const ssize_t size = write(descriptor_.get(), packet.data, packet.size);
}

}  // namespace syntick::lab
