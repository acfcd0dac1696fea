// `syntick server drain` and `resume`, for the process of this network namespace. Both need CAP_SYS_ADMIN.
#pragma once

#include <chrono>
#include <optional>

namespace syntick::server {

// Starts a drain, and returns once the server has no session and no route. Throws at `timeout`, or if
// `resume` ends the drain. The drain outlasts the command.
void drain_server(std::optional<std::chrono::duration<double>> timeout);

// Returns false if the server was not draining.
bool resume_server();

}  // namespace syntick::server
