#include "server/host/listeners.hpp"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>

#include "base/endpoint.hpp"
#include "base/netlink.hpp"

namespace syntick::server {
namespace {

Endpoint load_endpoint(uint8_t family, const uint32_t* words, uint16_t port) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(words);
  return {family == AF_INET ? Address::load_ipv4(bytes) : Address::load_ipv6(bytes), ntohs(port)};
}

Listener parse_listener(const nlmsghdr& reply) {
  const auto& socket = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&reply));
  NetlinkAttributes attributes = parse_attributes(reply, sizeof(inet_diag_msg));
  const nlattr* is_ipv6_only = attributes[INET_DIAG_SKV6ONLY];
  const nlattr* protocol = parse_nested_attributes(attributes[INET_DIAG_ULP_INFO])[INET_ULP_INFO_NAME];
  return {load_endpoint(socket.idiag_family, socket.id.idiag_src, socket.id.idiag_sport),
          is_ipv6_only != nullptr && mnl_attr_get_u8(is_ipv6_only) != 0,
          protocol != nullptr && std::string_view(mnl_attr_get_str(protocol)) == "mptcp",
          attributes.contains(INET_DIAG_MD5SIG), socket.id.idiag_if};
}

}  // namespace

bool Listener::can_accept(const Service& service) const {
  if (!service.has_port(endpoint.port)) return false;
  if (!is_unspecified(endpoint.address)) return endpoint.address == service.address;
  return endpoint.address.is_ipv4() ? service.address.is_ipv4() : !service.address.is_ipv4() || !is_ipv6_only;
}

std::vector<Listener> list_listeners() {
  std::vector<Listener> listeners;
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    inet_diag_req_v2 request{};
    request.sdiag_family = family;
    request.sdiag_protocol = IPPROTO_TCP;
    request.idiag_states = 1U << TCP_LISTEN;
    request.idiag_ext = 1U << (INET_DIAG_INFO - 1);  // also brings INET_DIAG_ULP_INFO
    NetlinkSocket(NETLINK_SOCK_DIAG)
        .request_dump(SOCK_DIAG_BY_FAMILY, request, "list the TCP listeners (load the tcp_diag module)",
                      [&](const nlmsghdr& reply) { listeners.push_back(parse_listener(reply)); });
  }
  return listeners;
}

}  // namespace syntick::server
