#pragma once

#include "base/interface.hpp"
#include "filter/xdp_socket.hpp"

namespace syntick {

// Opens a socket with every frame in its fill ring, in zero-copy mode if that is preferred and the driver has
// it.
std::unique_ptr<XdpSocket> open_receive_socket(const Interface& interface, uint32_t queue_index,
                                               bool prefers_zero_copy);

}  // namespace syntick
