// Requests to the kernel over netlink, with libmnl.
#pragma once

#include <libmnl/libmnl.h>

#include <functional>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

namespace syntick {

class NetlinkSocket {
 public:
  // `protocol` is a NETLINK_ constant. `groups` is the mask of the notifications to receive.
  explicit NetlinkSocket(int protocol, unsigned groups = 0);

  int get_descriptor() const { return mnl_socket_get_fd(socket_.get()); }

  // Otherwise a dump fails with EINTR if its objects change meanwhile.
  void allow_concurrent_changes() { allows_concurrent_changes_ = true; }

  using ReplyHandler = std::function<void(const nlmsghdr&)>;
  using AttributeWriter = std::function<void(nlmsghdr&)>;

  // Sends a dump request of `type` with the fixed header `request`, and calls `handle_reply` for each reply.
  // Throws std::system_error ("cannot <operation>").
  template <class Request>
  void request_dump(uint16_t type, const Request& request, std::string_view operation,
                    ReplyHandler handle_reply, const AttributeWriter& add_attributes = {}) {
    request_dump(type, &request, sizeof(request), operation, std::move(handle_reply), add_attributes);
  }

  // The same for a request that reads or changes one object. `handle_reply` may be empty.
  template <class Request>
  void request_object(uint16_t type, const Request& request, std::string_view operation,
                      ReplyHandler handle_reply, const AttributeWriter& add_attributes = {}) {
    request_dump(type, request, operation, std::move(handle_reply), [&](nlmsghdr& message) {
      message.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
      if (add_attributes) add_attributes(message);
    });
  }

  // Empties the queue of notifications, without blocking. Returns false if there were none.
  bool discard_notifications() const;
  // The same, calling `handle_message` for each. Returns false if some were lost.
  bool read_notifications(ReplyHandler handle_message) const;

 private:
  void request_dump(uint16_t type, const void* request, size_t size, std::string_view operation,
                    ReplyHandler handle_reply, const AttributeWriter& add_attributes);

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
  bool allows_concurrent_changes_ = false;
};

// The fixed header that follows the message's own.
template <class Header>
const Header& get_header(const nlmsghdr& message) {
  return *static_cast<const Header*>(mnl_nlmsg_get_payload(&message));
}

// By type. The pointers are into the message.
using NetlinkAttributes = std::map<uint16_t, const nlattr*>;

// The attributes that follow a fixed header of `header_size` bytes.
NetlinkAttributes parse_attributes(const nlmsghdr& message, size_t header_size);
// Empty if `nest` is null.
NetlinkAttributes parse_nested_attributes(const nlattr* nest);
// The same for a list, whose attributes share a type.
std::vector<const nlattr*> list_nested_attributes(const nlattr* nest);

}  // namespace syntick
