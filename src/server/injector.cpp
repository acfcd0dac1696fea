#include "server/injector.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <fstream>

#include "base/system_call.hpp"
#include "server/tc_filter.hpp"

namespace syntick::kernel {

Injector::Injector(const Interface& interface)
    : name_(fmt::format("syntick{}", interface.index)),
      device_(check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC),
                                "cannot open /dev/net/tun (load the tun module and allow the device)")) {
  ifreq request{};
  name_.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = static_cast<short>(IFF_TAP | IFF_NO_PI | IFF_TUN_EXCL);
  const int result = ioctl(device_.get(), TUNSETIFF, &request);
  if (result < 0 && errno == EBUSY) {
    throw std::runtime_error(
        fmt::format("another `syntick server` process serves interface {}; stop it first", interface.name));
  }
  check_system_call(result, "cannot create the TAP device {}", name_);
  // Optional: without it the device gets an unused link-local address.
  std::ofstream(fmt::format("/proc/sys/net/ipv6/conf/{}/disable_ipv6", name_)) << 1;
}

void Injector::attach_program(int program) const {
  attach_tc_filter(if_nametoindex(name_.c_str()), program);
  ifreq request{};
  request.ifr_flags = IFF_UP | IFF_NOARP;
  control_interface(name_, SIOCSIFFLAGS, request);
}

bool Injector::inject_frame(const EthernetHeader& header, PacketView packet, const Command& command) const {
  const iovec parts[] = {{const_cast<uint8_t*>(header.data()), header.size()},
                         {const_cast<uint8_t*>(packet.data), packet.size},
                         {const_cast<Command*>(&command), sizeof(command)}};
  return writev(device_.get(), parts, std::size(parts)) >= 0;
}

}  // namespace syntick::kernel
