// Requests to the kernel over netlink, with libmnl.
#pragma once

#include <libmnl/libmnl.h>

#include <functional>
#include <map>
#include <memory>
#include <string_view>

namespace syntick {

class NetlinkSocket {
 public:
  // `protocol` is a NETLINK_ constant. `groups` is the mask of the notifications to receive.
  explicit NetlinkSocket(int protocol, unsigned groups = 0);

  int get_descriptor() const { return mnl_socket_get_fd(socket_.get()); }

  // Sends a dump request of `type` with the fixed header `request`, and calls `handle_reply` for each reply.
  // Throws std::system_error ("cannot <operation>").
  template <class Request>
  void request_dump(uint16_t type, const Request& request, std::string_view operation,
                    std::function<void(const nlmsghdr&)> handle_reply) {
    request_dump(type, &request, sizeof(request), operation, std::move(handle_reply));
  }

  // Empties the queue of notifications, without blocking.
  void discard_notifications() const;

 private:
  void request_dump(uint16_t type, const void* request, size_t size, std::string_view operation,
                    std::function<void(const nlmsghdr&)> handle_reply);

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
};

// By type. The pointers are into the message.
using NetlinkAttributes = std::map<uint16_t, const nlattr*>;

// The attributes that follow a fixed header of `header_size` bytes.
NetlinkAttributes parse_attributes(const nlmsghdr& message, size_t header_size);
// Empty if `nest` is null.
NetlinkAttributes parse_nested_attributes(const nlattr* nest);

}  // namespace syntick
