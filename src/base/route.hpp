// Asks Linux about the routes of this network namespace. Nothing here sends a packet.
#pragma once

#include <optional>
#include <vector>

#include "base/endpoint.hpp"
#include "base/netlink.hpp"

namespace syntick {

// What routing rules can match in a TCP packet that this host sends.
struct RouteQuery {
  Address destination{};
  std::optional<Address> source{};
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t mark = 0;
  uint32_t user_id = 0;
  uint8_t traffic_class = 0;
  uint32_t bound_interface_index = 0;  // of SO_BINDTODEVICE

  bool operator==(const RouteQuery&) const = default;
};

struct Route {
  struct Path {
    uint32_t interface_index;
    std::optional<Address> gateway;

    bool operator==(const Path&) const = default;
  };

  uint8_t type;  // an RTN_ constant
  // Only the live ones that do not encapsulate.
  std::vector<Path> paths{};
  uint8_t prefix_length = 0;  // also 0 if the route is too large for a lookup's reply
  bool is_connected = false;  // the prefix of one of the interface's addresses
};

uint8_t get_family(const Address& address);
Address load_address(int family, const void* address);
// `length` is in bits of an address of `family`. A null `address` is all zeros.
Prefix load_prefix(int family, const void* address, uint32_t length);
Prefix load_prefix(int family, const nlattr* address, uint32_t length);

// The route that the host's rules select. RTN_UNREACHABLE if there is none.
Route look_up_route(NetlinkSocket& socket, const RouteQuery& query);

}  // namespace syntick
