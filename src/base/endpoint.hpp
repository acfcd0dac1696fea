// Text and sockaddr forms of addresses. The parse functions throw InputError.
#pragma once

#include <netinet/in.h>

#include <string>
#include <string_view>

#include "packet/address.hpp"

namespace syntick {

// "192.0.2.1" or "2001:db8::1".
Address parse_address(std::string_view text);
std::string format_address(const Address& address);
bool is_loopback(const Address& address);
bool is_unspecified(const Address& address);

// "192.0.2.1:443" or "[2001:db8::1]:443". Port 0 is accepted.
Endpoint parse_endpoint(std::string_view text);
std::string format_endpoint(const Endpoint& endpoint);

struct Prefix {
  Address address;
  uint32_t length;  // in bits of the 128-bit form, so an IPv4 /24 has length 120

  bool contains(const Address& candidate) const;
  bool operator==(const Prefix&) const = default;
};

// "192.0.2.0/24", "2001:db8::/32" or a single address.
Prefix parse_prefix(std::string_view text);
std::string format_prefix(const Prefix& prefix);

// Storage for an AF_INET or AF_INET6 socket address.
class SocketAddress {
 public:
  static constexpr socklen_t kCapacity = sizeof(sockaddr_in6);

  SocketAddress() = default;
  explicit SocketAddress(const Endpoint& endpoint);

  Endpoint to_endpoint() const;
  int get_family() const { return storage_.generic.sa_family; }
  socklen_t get_size() const { return get_family() == AF_INET ? sizeof(sockaddr_in) : kCapacity; }
  sockaddr* get() { return &storage_.generic; }
  const sockaddr* get() const { return &storage_.generic; }

 private:
  union {
    sockaddr_in6 ipv6;
    sockaddr_in ipv4;
    sockaddr generic;
  } storage_{};
};

// The address that `socket` is bound to.
Endpoint get_local_endpoint(int socket);

}  // namespace syntick
