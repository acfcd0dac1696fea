#include "node/reload_request.hpp"

#include <poll.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <climits>
#include <csignal>
#include <random>

#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"

namespace syntick {
namespace {

// `syntick watch` first waits for a route command that is running.
constexpr int kReloadTimeoutMs = 30'000;
constexpr size_t kMaxReloadErrorSize = 4096;

FileDescriptor open_reload_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

sockaddr_un make_reload_address(int signal_value) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  fmt::format_to(address.sun_path + 1, "syntick-reload-{}", signal_value);
  return address;
}

}  // namespace

std::string request_reload(pid_t process_id) {
  std::random_device random;
  const int signal_value = std::uniform_int_distribution(1, INT_MAX)(random);
  const sockaddr_un address = make_reload_address(signal_value);
  // An abstract address exists in one network namespace. This fails without privileges, as in the daemon's
  // unit.
  setns(FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0))).get(), CLONE_NEWNET);
  const FileDescriptor receiver = open_reload_socket();
  check_system_call(bind(receiver.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                    "cannot bind a Unix socket");
  check_system_call(sigqueue(process_id, SIGHUP, {.sival_int = signal_value}), "cannot signal process {}",
                    process_id);
  pollfd entry{.fd = receiver.get(), .events = POLLIN, .revents = 0};
  if (poll(&entry, 1, kReloadTimeoutMs) == 0) {
    throw std::runtime_error(fmt::format(
        "process {} did not report a result within {} s; see its log, and restart it if it runs an "
        "older version",
        process_id, kReloadTimeoutMs / 1000));
  }
  std::string error(kMaxReloadErrorSize, '\0');
  error.resize(check_system_call(recv(receiver.get(), error.data(), error.size(), 0),
                                 "cannot receive the result from process {}", process_id));
  return error;
}

void send_reload_result(int signal_value, std::string_view error) {
  if (signal_value == 0) return;
  const sockaddr_un address = make_reload_address(signal_value);
  sendto(open_reload_socket().get(), error.data(), std::min(error.size(), kMaxReloadErrorSize), 0,
         reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

}  // namespace syntick
