// Destroys a TCP socket by its tuple, as `ss --kill` does.
#pragma once

#include <functional>
#include <optional>

#include "packet/address.hpp"

namespace syntick::server {

// Destroys the socket that receives `flow` on `interface_index`, unless it is a listener or `should_destroy`
// returns false for its read_idle_time_ms().
void destroy_socket_if(const Flow& flow, uint32_t interface_index,
                       const std::function<bool(std::optional<uint32_t> idle_ms)>& should_destroy);

}  // namespace syntick::server
