// Destroys a TCP socket by its tuple, as `ss --kill` does.
#pragma once

#include <functional>
#include <optional>

#include "packet/address.hpp"

namespace syntick::server {

struct SocketState {
  // Since the connection's last segment. A half-open or TIME_WAIT socket has none.
  std::optional<uint32_t> idle_ms;
};

// Destroys the socket that receives `flow` on `interface_index`, unless it is a listener or `should_destroy`
// returns false.
void destroy_socket_if(const Flow& flow, uint32_t interface_index,
                       const std::function<bool(const SocketState&)>& should_destroy);

}  // namespace syntick::server
