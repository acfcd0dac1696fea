#include "server/loader/sentinel.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>

#include "base/system_call.hpp"
#include "server/host/socket_removal.hpp"

namespace syntick::server {
namespace {

constexpr Address kLoopbackAddress{{0, 0, Address::kIpv4Marker, __builtin_bswap32(INADDR_LOOPBACK)}};

template <class Value>
void set_option(int socket, int level, int name, const Value& value) {
  check_system_call(setsockopt(socket, level, name, &value, sizeof(value)),
                    "cannot set option {} at level {} of a sentinel socket", name, level);
}

// TCP_REPAIR connects without a handshake, which the firewall could drop. Returns the socket's address.
template <class SocketAddress>
SocketAddress connect_to_itself(int socket, SocketAddress endpoint) {
  auto* address = reinterpret_cast<sockaddr*>(&endpoint);
  socklen_t size = sizeof(endpoint);
  check_system_call(bind(socket, address, size),
                    "cannot bind a socket to 127.0.0.1 (run `ip link set lo up`)");
  check_system_call(getsockname(socket, address, &size), "cannot read a sentinel socket's port");
  set_option(socket, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_ON);
  check_system_call(connect(socket, address, size),
                    "cannot connect a socket to 127.0.0.1 (run `ip link set lo up`)");
  // With a zero send window the FIN is never sent, and Linux aborts the orphan after 5 minutes.
  set_option(socket, IPPROTO_TCP, TCP_REPAIR_WINDOW, tcp_repair_window{0, 1024, 1024, 1024, 0});
  set_option(socket, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
  return endpoint;
}

}  // namespace

Sentinel::Sentinel(int filter_program, bool is_transparent, uint32_t orphan_timeout_s) {
  // Only an IPv6 socket can be assigned packets of both families. With ipv6.disable=1 there is only one.
  const int ipv6_socket = socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool has_ipv6 = ipv6_socket >= 0 || errno != EAFNOSUPPORT;
  socket_ = FileDescriptor(
      check_system_call(has_ipv6 ? ipv6_socket : socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0),
                        "cannot create a sentinel socket"));
  set_option(socket_.get(), IPPROTO_IP, IP_TRANSPARENT, is_transparent ? 1 : 0);
  set_option(socket_.get(), SOL_SOCKET, SO_ATTACH_BPF, filter_program);
  set_option(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, orphan_timeout_s * 1000);
  if (has_ipv6) {
    set_option(socket_.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
    sockaddr_in6 endpoint{AF_INET6, 0, 0, {}, 0};
    std::memcpy(&endpoint.sin6_addr, kLoopbackAddress.words, sizeof(Address));
    port_ = ntohs(connect_to_itself(socket_.get(), endpoint).sin6_port);
  } else {
    port_ = ntohs(
        connect_to_itself(socket_.get(), sockaddr_in{AF_INET, 0, {kLoopbackAddress.words[3]}, {}}).sin_port);
  }
}

bool Sentinel::is_established() const {
  tcp_info information{};
  socklen_t size = sizeof(information);
  getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &information, &size);
  return information.tcpi_state == TCP_ESTABLISHED;
}

void destroy_sentinel(uint16_t port) {
  destroy_socket_if({kLoopbackAddress, kLoopbackAddress, port, port}, 0,
                    [](const SocketState&) { return true; });
}

}  // namespace syntick::server
