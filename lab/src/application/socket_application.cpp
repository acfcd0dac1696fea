#include "application/socket_application.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <utility>

#include "base/endpoint.hpp"
#include "base/system_call.hpp"

namespace syntick::lab {
namespace {

constexpr int kBacklog = 4096;  // the default of net.core.somaxconn
constexpr int kStopPollIntervalMs = 100;

void enable_option(const FileDescriptor& socket, int level, int name) {
  const int value = 1;
  check_system_call(setsockopt(socket.get(), level, name, &value, sizeof(value)), "setsockopt {}", name);
}

FileDescriptor create_listener(const Endpoint& service) {
  const SocketAddress address(service);
  FileDescriptor listener(
      check_system_call(socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK, 0), "socket"));
  enable_option(listener, SOL_SOCKET, SO_REUSEPORT);
  enable_option(listener, IPPROTO_TCP, TCP_NODELAY);
  check_system_call(bind(listener.get(), address.get(), address.get_size()), "cannot bind {}",
                    format_endpoint(service));
  check_system_call(listen(listener.get(), kBacklog), "cannot listen on {}", format_endpoint(service));
  return listener;
}

}  // namespace

SocketApplication::SocketApplication(std::span<const Endpoint> services, uint64_t max_connections,
                                     std::atomic<uint64_t>& open_count)
    : max_connections_(max_connections),
      open_count_(open_count),
      epoll_(check_system_call(epoll_create1(0), "epoll_create1")) {
  for (const Endpoint& service : services) add_socket(create_listener(service), true);
}

void SocketApplication::serve_clients(const std::stop_token& stop_token) {
  std::array<epoll_event, 256> events{};
  while (!stop_token.stop_requested()) {
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(), kStopPollIntervalMs);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      Socket& socket = sockets_[event.data.fd];
      if (socket.is_listener) {
        accept_connections(event.data.fd);
      } else if (!serve_connection(socket)) {
        --open_count_;
        socket = {};
      }
    }
  }
}

void SocketApplication::add_socket(FileDescriptor descriptor, bool is_listener) {
  set_events(EPOLL_CTL_ADD, descriptor.get(), EPOLLIN);
  const auto index = static_cast<size_t>(descriptor.get());
  if (index >= sockets_.size()) sockets_.resize(index + 1);
  sockets_[index] = {std::move(descriptor), is_listener};
}

void SocketApplication::set_events(int operation, int descriptor, uint32_t events) const {
  epoll_event event{events, {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
}

void SocketApplication::accept_connections(int listener) {
  while (true) {
    const int descriptor = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK);
    if (descriptor < 0 && (errno == EAGAIN || errno == ECONNABORTED)) return;
    FileDescriptor connection(check_system_call(descriptor, "cannot accept a connection"));
    counters_.accepted.add();
    if (reserve_connection()) {
      add_socket(std::move(connection), false);
    } else {
      counters_.refused.add();
      constexpr linger kResetOnClose{1, 0};
      check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &kResetOnClose, sizeof(kResetOnClose)),
                        "setsockopt SO_LINGER");
    }
  }
}

bool SocketApplication::reserve_connection() {
  for (uint64_t count = open_count_; count < max_connections_;) {
    if (open_count_.compare_exchange_weak(count, count + 1)) return true;
  }
  return false;
}

bool SocketApplication::serve_connection(Socket& connection) {
  if (!connection.unsent_bytes.empty()) {
    output_ = std::exchange(connection.unsent_bytes, {});
    return send_output(connection, true);
  }
  std::array<uint8_t, 16384> buffer;
  const ssize_t size = recv(connection.descriptor.get(), buffer.data(), buffer.size(), 0);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  if (!std::exchange(connection.has_data, true)) counters_.with_data.add();
  output_.clear();
  for (std::span<const uint8_t> input(buffer.data(), size); !input.empty();) {
    if (const std::optional<GameResponse> response = connection.parser.parse_request(input)) {
      output_.resize(output_.size() + response->size);
      write_stream_bytes(response->digest, 0, std::span(output_).last(response->size));
    }
  }
  return !connection.parser.has_failed() && (output_.empty() || send_output(connection, false));
}

// A connection with unsent bytes is not read.
bool SocketApplication::send_output(Socket& connection, bool was_blocked) {
  const int descriptor = connection.descriptor.get();
  const ssize_t size = send(descriptor, output_.data(), output_.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) return false;
  connection.unsent_bytes.assign(output_.begin() + std::max<ssize_t>(size, 0), output_.end());
  if (const bool is_blocked = !connection.unsent_bytes.empty(); is_blocked != was_blocked)
    set_events(EPOLL_CTL_MOD, descriptor, is_blocked ? EPOLLOUT : EPOLLIN);
  return true;
}

}  // namespace syntick::lab
