#include "base/tun_device.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "base/system_call.hpp"

namespace syntick {

FileDescriptor create_tun_device(std::string& name, int type, bool may_exist) {
  FileDescriptor device(
      check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC),
                        "cannot open /dev/net/tun (load the tun module and allow the device)"));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = static_cast<short>(type | IFF_NO_PI | (may_exist ? 0 : IFF_TUN_EXCL));
  check_system_call(ioctl(device.get(), TUNSETIFF, &request), "cannot create the device {}", name);
  name = request.ifr_name;
  return device;
}

}  // namespace syntick
