#include "directory/sockets.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>

#include "base/system_call.hpp"

namespace syntick::directory {
namespace {

void set_option(int socket, int level, int name, int value) {
  check_system_call(setsockopt(socket, level, name, &value, sizeof(value)), "cannot set socket option {}",
                    name);
}

template <class Value>
Value get_option(int socket, int level, int name) {
  Value value{};
  socklen_t size = sizeof(value);
  check_system_call(getsockopt(socket, level, name, &value, &size), "cannot read socket option {}", name);
  return value;
}

FileDescriptor open_socket(int family) {
  return FileDescriptor(check_system_call(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                          "cannot open a TCP socket"));
}

}  // namespace

FileDescriptor open_listener(const Endpoint& endpoint) try {
  const SocketAddress address(endpoint);
  FileDescriptor listener = open_socket(address.get_family());
  set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (address.get_family() == AF_INET6) set_option(listener.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  check_system_call(bind(listener.get(), address.get(), address.get_size()), "cannot listen for peers on {}",
                    format_endpoint(endpoint));
  check_system_call(listen(listener.get(), SOMAXCONN), "cannot listen for peers");
  return listener;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::address_family_not_supported || endpoint.address != Address{}) throw;
  return open_listener({parse_address("0.0.0.0"), endpoint.port});
}

FileDescriptor start_connection(const Endpoint& endpoint) {
  const SocketAddress address(endpoint);
  FileDescriptor connection = open_socket(address.get_family());
  set_keepalive(connection.get(), kSubscriberKeepaliveS);
  set_option(connection.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (connect(connection.get(), address.get(), address.get_size()) != 0 && errno != EINPROGRESS)
    check_system_call(-1, "cannot connect");
  return connection;
}

void configure_accepted_socket(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_keepalive(socket, kPublisherKeepaliveS);
}

void set_keepalive(int socket, int idle_s) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, (idle_s + 3) * 1000);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, idle_s);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

uint8_t get_tcp_state(int socket) { return get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO).tcpi_state; }

int take_socket_error(int socket) { return get_option<int>(socket, SOL_SOCKET, SO_ERROR); }

uint16_t get_path_mtu(int socket) {
  const bool is_ipv4 = get_option<int>(socket, SOL_SOCKET, SO_DOMAIN) == AF_INET;
  return std::min(get_option<int>(socket, is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_MTU : IPV6_MTU),
                  UINT16_MAX);
}

Poller::Poller()
    : descriptor_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll instance")) {}

void Poller::watch_socket(int socket, uint32_t events, uint64_t id) const {
  epoll_event event{events, {.u64 = id}};
  if (epoll_ctl(descriptor_.get(), EPOLL_CTL_MOD, socket, &event) == 0) return;
  check_system_call(epoll_ctl(descriptor_.get(), EPOLL_CTL_ADD, socket, &event), "cannot watch a socket");
}

std::vector<uint64_t> Poller::list_ready_ids() const {
  epoll_event events[256];
  std::vector<uint64_t> ids(std::max(0, epoll_wait(descriptor_.get(), events, std::size(events), 0)));
  for (size_t index = 0; index < ids.size(); ++index) ids[index] = events[index].data.u64;
  return ids;
}

}  // namespace syntick::directory
