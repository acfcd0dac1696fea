#include "base/netlink.hpp"

#include <cstring>
#include <vector>

#include "base/system_call.hpp"

namespace syntick {
namespace {

constexpr size_t kNetlinkBufferSize = size_t{32} * 1024;  // the kernel's largest dump datagram

int store_attribute(const nlattr* attribute, void* attributes) {
  (*static_cast<NetlinkAttributes*>(attributes))[mnl_attr_get_type(attribute)] = attribute;
  return MNL_CB_OK;
}

int call_reply_handler(const nlmsghdr* message, void* handle_reply) {
  if (const auto& handler = *static_cast<NetlinkSocket::ReplyHandler*>(handle_reply)) handler(*message);
  return MNL_CB_OK;
}

void clear_interruption_flags(char* messages, int size) {
  for (auto* message = reinterpret_cast<nlmsghdr*>(messages); mnl_nlmsg_ok(message, size);
       message = mnl_nlmsg_next(message, &size)) {
    message->nlmsg_flags &= ~NLM_F_DUMP_INTR;
  }
}

}  // namespace

NetlinkSocket::NetlinkSocket(int protocol, unsigned groups)
    : socket_(mnl_socket_open2(protocol, SOCK_CLOEXEC), mnl_socket_close) {
  check_system_call(socket_ ? mnl_socket_bind(socket_.get(), groups, MNL_SOCKET_AUTOPID) : -1,
                    "cannot open a netlink socket of protocol {}", protocol);
}

void NetlinkSocket::request_dump(uint16_t type, const void* request, size_t size, std::string_view operation,
                                 ReplyHandler handle_reply, const AttributeWriter& add_attributes) {
  std::vector<char> buffer(kNetlinkBufferSize);
  nlmsghdr* message = mnl_nlmsg_put_header(buffer.data());
  message->nlmsg_type = type;
  message->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  std::memcpy(mnl_nlmsg_put_extra_header(message, size), request, size);
  if (add_attributes) add_attributes(*message);
  check_system_call(mnl_socket_sendto(socket_.get(), message, message->nlmsg_len), "cannot {}", operation);
  for (int status = MNL_CB_OK; status == MNL_CB_OK;) {
    const ssize_t reply_size = check_system_call(
        mnl_socket_recvfrom(socket_.get(), buffer.data(), buffer.size()), "cannot {}", operation);
    if (allows_concurrent_changes_) clear_interruption_flags(buffer.data(), static_cast<int>(reply_size));
    status = check_system_call(mnl_cb_run(buffer.data(), reply_size, 0, 0, call_reply_handler, &handle_reply),
                               "cannot {}", operation);
  }
}

bool NetlinkSocket::discard_notifications() const {
  bool has_any = false;
  // ENOBUFS reports notifications that were lost.
  while (recv(get_descriptor(), nullptr, 0, MSG_DONTWAIT | MSG_TRUNC) >= 0 || errno == ENOBUFS)
    has_any = true;
  return has_any;
}

bool NetlinkSocket::read_notifications(ReplyHandler handle_message) const {
  std::vector<char> buffer(kNetlinkBufferSize);
  for (bool is_complete = true;;) {
    const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size < 0 && errno != ENOBUFS) return is_complete;
    is_complete &=
        size >= 0 && mnl_cb_run(buffer.data(), size, 0, 0, call_reply_handler, &handle_message) >= 0;
  }
}

NetlinkAttributes parse_attributes(const nlmsghdr& message, size_t header_size) {
  NetlinkAttributes attributes;
  mnl_attr_parse(&message, header_size, store_attribute, &attributes);
  return attributes;
}

NetlinkAttributes parse_nested_attributes(const nlattr* nest) {
  NetlinkAttributes attributes;
  if (nest != nullptr) mnl_attr_parse_nested(nest, store_attribute, &attributes);
  return attributes;
}

std::vector<const nlattr*> list_nested_attributes(const nlattr* nest) {
  std::vector<const nlattr*> attributes;
  const auto append = [](const nlattr* attribute, void* list) {
    static_cast<decltype(attributes)*>(list)->push_back(attribute);
    return MNL_CB_OK;
  };
  if (nest != nullptr) mnl_attr_parse_nested(nest, append, &attributes);
  return attributes;
}

}  // namespace syntick
