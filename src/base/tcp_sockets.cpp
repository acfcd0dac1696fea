#include "base/tcp_sockets.hpp"

#include <netinet/in.h>

#include <algorithm>

#include "base/route.hpp"

namespace syntick {

void visit_tcp_sockets(uint32_t state_mask, bool reads_info, const TcpSocketHandler& handle_socket) {
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    inet_diag_req_v2 request{};
    request.sdiag_family = family;
    request.sdiag_protocol = IPPROTO_TCP;
    request.idiag_states = state_mask;
    request.idiag_ext = reads_info ? 1U << (INET_DIAG_INFO - 1) : 0;
    const auto handle_reply = [&](const nlmsghdr& reply) {
      const inet_diag_sockid& id = get_header<inet_diag_msg>(reply).id;
      handle_socket({load_address(family, id.idiag_dst), load_address(family, id.idiag_src),
                     ntohs(id.idiag_dport), ntohs(id.idiag_sport)},
                    reply);
    };
    NetlinkSocket(NETLINK_SOCK_DIAG)
        .request_dump(SOCK_DIAG_BY_FAMILY, request, "list the TCP sockets (load the tcp_diag module)",
                      handle_reply);
  }
}

std::optional<uint32_t> read_idle_time_ms(const nlmsghdr& reply) {
  const nlattr* attribute = parse_attributes(reply, sizeof(inet_diag_msg))[INET_DIAG_INFO];
  if (attribute == nullptr) return std::nullopt;
  const auto& info = *static_cast<const tcp_info*>(mnl_attr_get_payload(attribute));
  return std::min(info.tcpi_last_data_recv, info.tcpi_last_ack_recv);
}

}  // namespace syntick
