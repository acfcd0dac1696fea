// Attaches programs by BPF links. Closing the returned descriptor detaches the program.
#pragma once

#include "base/file_descriptor.hpp"

namespace syntick::server {

// To the listener lookups of this network namespace.
FileDescriptor link_to_socket_lookup(int program);

}  // namespace syntick::server
