#include "server/listeners.hpp"

#include <libmnl/libmnl.h>
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include <memory>

#include "base/endpoint.hpp"
#include "base/system_call.hpp"

namespace syntick::kernel {
namespace {

int parse_protocol_attribute(const nlattr* attribute, void* listener) {
  if (mnl_attr_get_type(attribute) == INET_ULP_INFO_NAME) {
    static_cast<Listener*>(listener)->is_mptcp = std::string_view(mnl_attr_get_str(attribute)) == "mptcp";
  }
  return MNL_CB_OK;
}

int parse_attribute(const nlattr* attribute, void* listener) {
  const uint16_t type = mnl_attr_get_type(attribute);
  if (type == INET_DIAG_ULP_INFO) return mnl_attr_parse_nested(attribute, parse_protocol_attribute, listener);
  if (type == INET_DIAG_SKV6ONLY)
    static_cast<Listener*>(listener)->is_ipv6_only = mnl_attr_get_u8(attribute) != 0;
  return MNL_CB_OK;
}

int parse_listener(const nlmsghdr* message, void* listeners) {
  const auto& socket = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(message));
  const auto* address = reinterpret_cast<const uint8_t*>(socket.id.idiag_src);
  Listener listener{
      {socket.idiag_family == AF_INET ? Address::load_ipv4(address) : Address::load_ipv6(address),
       ntohs(socket.id.idiag_sport)}};
  mnl_attr_parse(message, sizeof(socket), parse_attribute, &listener);
  static_cast<std::vector<Listener>*>(listeners)->push_back(listener);
  return MNL_CB_OK;
}

void append_listeners(mnl_socket* socket, uint8_t family, std::vector<Listener>& listeners) {
  std::vector<char> buffer(size_t{32} * 1024);
  nlmsghdr* message = mnl_nlmsg_put_header(buffer.data());
  message->nlmsg_type = SOCK_DIAG_BY_FAMILY;
  message->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  auto& request =
      *static_cast<inet_diag_req_v2*>(mnl_nlmsg_put_extra_header(message, sizeof(inet_diag_req_v2)));
  request.sdiag_family = family;
  request.sdiag_protocol = IPPROTO_TCP;
  request.idiag_states = 1U << TCP_LISTEN;
  request.idiag_ext = 1U << (INET_DIAG_INFO - 1);  // brings INET_DIAG_ULP_INFO
  check_system_call(mnl_socket_sendto(socket, message, message->nlmsg_len),
                    "cannot request the TCP listeners");
  for (int status = MNL_CB_OK; status == MNL_CB_OK;) {
    const ssize_t size = check_system_call(mnl_socket_recvfrom(socket, buffer.data(), buffer.size()),
                                           "cannot receive the TCP listeners");
    status = check_system_call(mnl_cb_run(buffer.data(), size, 0, 0, parse_listener, &listeners),
                               "cannot list the TCP listeners (load the tcp_diag module)");
  }
}

}  // namespace

bool Listener::can_accept(const Service& service) const {
  if (!service.has_port(endpoint.port)) return false;
  if (!is_unspecified(endpoint.address)) return endpoint.address == service.address;
  return endpoint.address.is_ipv4() ? service.address.is_ipv4() : !service.address.is_ipv4() || !is_ipv6_only;
}

std::vector<Listener> list_listeners() {
  const std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket(
      mnl_socket_open2(NETLINK_SOCK_DIAG, SOCK_CLOEXEC), mnl_socket_close);
  check_system_call(socket ? 0 : -1, "cannot open a sock_diag socket");
  std::vector<Listener> listeners;
  for (const uint8_t family : {AF_INET, AF_INET6}) append_listeners(socket.get(), family, listeners);
  return listeners;
}

}  // namespace syntick::kernel
