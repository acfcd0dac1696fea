// Lists the TCP sockets of this network namespace, as `ss` does.
#pragma once

#include <netinet/tcp.h>

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>

#include <cstdint>
#include <functional>
#include <optional>

#include "base/netlink.hpp"
#include "packet/address.hpp"

namespace syntick {

// The socket's flow is from its peer. `reply` has an inet_diag_msg and its attributes.
using TcpSocketHandler = std::function<void(const Flow& flow, const nlmsghdr& reply)>;

// Calls `handle_socket` for each socket whose state, such as TCP_LISTEN, has its bit in `state_mask`.
// `reads_info` adds INET_DIAG_INFO and INET_DIAG_ULP_INFO. Throws std::system_error.
void visit_tcp_sockets(uint32_t state_mask, bool reads_info, const TcpSocketHandler& handle_socket);

// Since the connection's last segment. Nothing without INET_DIAG_INFO, which a half-open or TIME_WAIT socket
// lacks.
std::optional<uint32_t> read_idle_time_ms(const nlmsghdr& reply);

}  // namespace syntick
