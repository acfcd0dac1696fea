#include "server/host/listeners.hpp"

#include <string_view>

#include "base/endpoint.hpp"
#include "base/tcp_sockets.hpp"

namespace syntick::server {

bool Listener::can_accept(const Service& service) const {
  if (!service.has_port(endpoint.port)) return false;
  if (!is_unspecified(endpoint.address)) return endpoint.address == service.address;
  return endpoint.address.is_ipv4() ? service.address.is_ipv4() : !service.address.is_ipv4() || !is_ipv6_only;
}

std::vector<Listener> list_listeners() {
  std::vector<Listener> listeners;
  visit_tcp_sockets(1U << TCP_LISTEN, true, [&](const Flow& flow, const nlmsghdr& reply) {
    NetlinkAttributes attributes = parse_attributes(reply, sizeof(inet_diag_msg));
    const nlattr* is_ipv6_only = attributes[INET_DIAG_SKV6ONLY];
    const nlattr* protocol = parse_nested_attributes(attributes[INET_DIAG_ULP_INFO])[INET_ULP_INFO_NAME];
    listeners.push_back({{flow.destination, flow.destination_port},
                         is_ipv6_only != nullptr && mnl_attr_get_u8(is_ipv6_only) != 0,
                         protocol != nullptr && std::string_view(mnl_attr_get_str(protocol)) == "mptcp",
                         attributes.contains(INET_DIAG_MD5SIG),
                         get_header<inet_diag_msg>(reply).id.idiag_if});
  });
  return listeners;
}

}  // namespace syntick::server
