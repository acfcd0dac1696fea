#include "server/host/socket_removal.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <system_error>

#include "base/log.hpp"
#include "base/tcp_sockets.hpp"

namespace syntick::server {
namespace {

inet_diag_req_v2 make_request(const Flow& flow) {
  inet_diag_req_v2 request{};
  request.sdiag_family = flow.is_ipv4() ? AF_INET : AF_INET6;
  request.sdiag_protocol = IPPROTO_TCP;
  request.idiag_ext = 1U << (INET_DIAG_INFO - 1);
  request.id.idiag_sport = htons(flow.destination_port);
  request.id.idiag_dport = htons(flow.source_port);
  const int first_word = flow.is_ipv4() ? 3 : 0;
  std::copy(flow.destination.words + first_word, std::end(flow.destination.words), request.id.idiag_src);
  std::copy(flow.source.words + first_word, std::end(flow.source.words), request.id.idiag_dst);
  std::ranges::fill(request.id.idiag_cookie, INET_DIAG_NOCOOKIE);
  return request;
}

}  // namespace

void destroy_socket_if(const Flow& flow, uint32_t interface_index,
                       const std::function<bool(std::optional<uint32_t>)>& should_destroy) {
  inet_diag_req_v2 request = make_request(flow);
  request.id.idiag_if = interface_index;
  bool is_selected = false;
  const auto select_socket = [&](const nlmsghdr& reply) {
    const auto& socket = get_header<inet_diag_msg>(reply);
    // With the socket's cookie, the second request cannot match a successor on the tuple.
    std::ranges::copy(socket.id.idiag_cookie, request.id.idiag_cookie);
    is_selected = socket.idiag_state != TCP_LISTEN && should_destroy(read_idle_time_ms(reply));
  };
  try {
    NetlinkSocket netlink(NETLINK_SOCK_DIAG);
    netlink.request_object(SOCK_DIAG_BY_FAMILY, request, "find a TCP socket", select_socket);
    if (is_selected)
      netlink.request_object(SOCK_DESTROY, request,
                             "destroy a TCP socket (requires CONFIG_INET_DIAG_DESTROY)", select_socket);
  } catch (const std::system_error& error) {
    const bool is_gone = error.code().value() == ENOENT || error.code().value() == ESTALE;
    if (!is_gone) log_warning("{}", error.what());
  }
}

}  // namespace syntick::server
