#include "filter/xdp/interface_lock.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include "base/system_call.hpp"

namespace syntick {

// Like an interface index, an abstract socket name belongs to the network namespace.
FileDescriptor try_lock_interface(const Interface& interface) {
  FileDescriptor lock(
      check_system_call(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot create a Unix socket"));
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  const char* end = fmt::format_to(address.sun_path + 1, "syntick-filter-{}", interface.index);
  const int result = bind(lock.get(), reinterpret_cast<sockaddr*>(&address),
                          static_cast<socklen_t>(end - reinterpret_cast<char*>(&address)));
  if (result < 0 && errno == EADDRINUSE) return {};
  check_system_call(result, "cannot lock interface {}", interface.name);
  return lock;
}

}  // namespace syntick
