#pragma once

#include <string>

#include "base/file_descriptor.hpp"

namespace syntick {

// Creates a device that lasts while the nonblocking descriptor is open. `type` is IFF_TUN or IFF_TAP.
// Replaces a "%d" in `name` with the number that Linux chose. Throws std::system_error, with EBUSY if the
// name is in use. With `may_exist`, attaches to a persistent device of that name and type instead.
FileDescriptor create_tun_device(std::string& name, int type, bool may_exist = false);

}  // namespace syntick
