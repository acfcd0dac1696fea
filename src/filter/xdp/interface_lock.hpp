// Lets only one process use an interface's filter program and its maps.
#pragma once

#include "base/file_descriptor.hpp"
#include "base/interface.hpp"

namespace syntick {

// The lock is held until the descriptor is closed. It is not open if another process, even a paused one,
// holds the lock.
FileDescriptor try_lock_interface(const Interface& interface);

}  // namespace syntick
