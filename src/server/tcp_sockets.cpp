#include "server/tcp_sockets.hpp"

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

// `states` is a mask of TCP states.
void visit_sockets(uint32_t states,
                   const std::function<void(const inet_diag_msg&, NetlinkAttributes&)>& visit) {
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    inet_diag_req_v2 request{};
    request.sdiag_family = family;
    request.sdiag_protocol = IPPROTO_TCP;
    request.idiag_states = states;
    request.idiag_ext = 1U << (INET_DIAG_INFO - 1);  // also brings INET_DIAG_ULP_INFO
    NetlinkSocket(NETLINK_SOCK_DIAG)
        .request_dump(SOCK_DIAG_BY_FAMILY, request, "list the TCP sockets (load the tcp_diag module)",
                      [&](const nlmsghdr& reply) {
                        NetlinkAttributes attributes = parse_attributes(reply, sizeof(inet_diag_msg));
                        visit(*static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&reply)), attributes);
                      });
  }
}

}  // namespace

bool Listener::can_accept(const Service& service) const {
  if (!service.has_port(endpoint.port)) return false;
  if (!is_unspecified(endpoint.address)) return endpoint.address == service.address;
  return endpoint.address.is_ipv4() ? service.address.is_ipv4() : !service.address.is_ipv4() || !is_ipv6_only;
}

std::vector<Listener> list_listeners() {
  std::vector<Listener> listeners;
  visit_sockets(1U << TCP_LISTEN, [&](const inet_diag_msg& socket, NetlinkAttributes& attributes) {
    const nlattr* is_ipv6_only = attributes[INET_DIAG_SKV6ONLY];
    const nlattr* protocol = parse_nested_attributes(attributes[INET_DIAG_ULP_INFO])[INET_ULP_INFO_NAME];
    listeners.push_back({load_endpoint(socket.idiag_family, socket.id.idiag_src, socket.id.idiag_sport),
                         is_ipv6_only != nullptr && mnl_attr_get_u8(is_ipv6_only) != 0,
                         protocol != nullptr && std::string_view(mnl_attr_get_str(protocol)) == "mptcp",
                         attributes.contains(INET_DIAG_MD5SIG), socket.id.idiag_if});
  });
  return listeners;
}

std::vector<Flow> list_active_flows(uint32_t max_idle_ms) {
  constexpr uint32_t kTimeWaitMs = 60'000;
  constexpr uint32_t kStates = 1U << TCP_ESTABLISHED | 1U << TCP_CLOSE_WAIT | 1U << TCP_TIME_WAIT;
  std::vector<Flow> flows;
  visit_sockets(kStates, [&](const inet_diag_msg& socket, NetlinkAttributes& attributes) {
    uint32_t idle_ms = kTimeWaitMs - std::min(socket.idiag_expires, kTimeWaitMs);
    if (const nlattr* attribute = attributes[INET_DIAG_INFO]) {
      const auto& information = *static_cast<const tcp_info*>(mnl_attr_get_payload(attribute));
      idle_ms = std::min(information.tcpi_last_data_recv, information.tcpi_last_ack_recv);
    } else if (socket.idiag_state != TCP_TIME_WAIT) {
      return;
    }
    if (idle_ms >= max_idle_ms) return;
    const Endpoint local = load_endpoint(socket.idiag_family, socket.id.idiag_src, socket.id.idiag_sport);
    const Endpoint peer = load_endpoint(socket.idiag_family, socket.id.idiag_dst, socket.id.idiag_dport);
    flows.push_back({peer.address, local.address, peer.port, local.port});
  });
  return flows;
}

}  // namespace syntick::server
