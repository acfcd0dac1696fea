#include "router/tun_device.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/errors.hpp"
#include "base/system_call.hpp"

namespace syntick::lab {

TunDevice::TunDevice(const std::string& name) {
  if (name.size() >= IFNAMSIZ)
    throw InputError(fmt::format("TUN device name '{}' exceeds {} characters", name, IFNAMSIZ - 1));
  descriptor_ = FileDescriptor(
      check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "cannot open /dev/net/tun"));
  ifreq request{};
  request.ifr_flags = static_cast<int16_t>(IFF_TUN | IFF_NO_PI | IFF_TUN_EXCL);
  std::ranges::copy(name, request.ifr_name);
  check_system_call(ioctl(descriptor_.get(), TUNSETIFF, &request), "cannot create TUN device {}", name);
}

PacketView TunDevice::read_packet(std::span<uint8_t> buffer) const {
  const ssize_t size = read(descriptor_.get(), buffer.data(), buffer.size());
  return {buffer.data(), static_cast<uint32_t>(std::max<ssize_t>(size, 0))};
}

void TunDevice::write_packet(PacketView packet) const {
  // A write fails while the device is down, which is packet loss as on any link.
  [[maybe_unused]] const ssize_t size = write(descriptor_.get(), packet.data, packet.size);
}

}  // namespace syntick::lab
