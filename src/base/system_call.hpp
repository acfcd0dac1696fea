// Turns errno into an exception, for the control plane.
#pragma once

#include <sys/socket.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include <fmt/core.h>

namespace syntick {

// Returns `result`, or throws std::system_error ("<message>: <strerror(errno)>") if it is negative.
template <class Result, class... Arguments>
Result check_system_call(Result result, fmt::format_string<Arguments...> message, Arguments&&... arguments) {
  if (result >= 0) return result;
  const int error = errno;
  throw std::system_error(error, std::generic_category(),
                          fmt::format(message, std::forward<Arguments>(arguments)...));
}

void set_socket_option(int socket, int level, int name, const auto& value) {
  check_system_call(setsockopt(socket, level, name, &value, sizeof(value)),
                    "cannot set socket option {} at level {}", name, level);
}

}  // namespace syntick
