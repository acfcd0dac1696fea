// Finds the network namespaces of this host's containers.
#pragma once

#include <vector>

#include "base/file_descriptor.hpp"

namespace syntick::server {

// The other namespaces that have a process or a name, and an id in the caller's. The peer of each veth device
// has one once the interfaces have been listed.
std::vector<FileDescriptor> open_peer_namespaces();

}  // namespace syntick::server
