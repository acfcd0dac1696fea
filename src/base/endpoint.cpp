#include "base/endpoint.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/errors.hpp"
#include "base/system_call.hpp"
#include "base/text.hpp"

namespace syntick {
namespace {

constexpr uint32_t kAddressBits = 128;
constexpr uint32_t kIpv4PrefixOffset = 96;

std::optional<Address> try_parse_address(int family, std::string_view text) {
  uint8_t bytes[sizeof(Address)];
  if (text.find('\0') != std::string_view::npos) return std::nullopt;
  if (inet_pton(family, std::string(text).c_str(), bytes) != 1) return std::nullopt;
  return family == AF_INET ? Address::load_ipv4(bytes) : Address::load_ipv6(bytes);
}

Address clear_host_bits(Address address, uint32_t length) {
  for (uint32_t& word : address.words) {
    const uint32_t bit_count = std::min(length, 32U);
    word &= htonl(static_cast<uint32_t>(~uint64_t{0} << (32 - bit_count)));
    length -= bit_count;
  }
  return address;
}

}  // namespace

Address parse_address(std::string_view text) {
  for (const int family : {AF_INET, AF_INET6}) {
    if (const auto address = try_parse_address(family, text)) return *address;
  }
  throw InputError(fmt::format("expected an IP address such as 192.0.2.1 or 2001:db8::1, got \"{}\"", text));
}

std::string format_address(const Address& address) {
  char text[INET6_ADDRSTRLEN];
  return address.is_ipv4() ? inet_ntop(AF_INET, &address.words[3], text, sizeof(text))
                           : inet_ntop(AF_INET6, address.words, text, sizeof(text));
}

bool is_loopback(const Address& address) {
  if (address.is_ipv4()) return ntohl(address.words[3]) >> 24 == IN_LOOPBACKNET;
  return address == Address{{0, 0, 0, htonl(1)}};
}

bool is_unspecified(const Address& address) {
  return address.is_ipv4() ? address.words[3] == 0 : address == Address{};
}

Endpoint parse_endpoint(std::string_view text) {
  const size_t colon = text.rfind(':');
  const std::string_view host = text.substr(0, colon);
  const auto address = host.starts_with('[') && host.ends_with(']')
                           ? try_parse_address(AF_INET6, host.substr(1, host.size() - 2))
                           : try_parse_address(AF_INET, host);
  if (!address || colon == std::string_view::npos) {
    throw InputError(fmt::format(
        "expected an IP address and port such as 192.0.2.1:443 or [2001:db8::1]:443, got \"{}\"", text));
  }
  try {
    return {*address, static_cast<uint16_t>(parse_integer(text.substr(colon + 1), 0, UINT16_MAX))};
  } catch (const InputError& error) {
    throw InputError(fmt::format("invalid port in \"{}\": {}", text, error.what()));
  }
}

std::string format_endpoint(const Endpoint& endpoint) {
  const std::string host = format_address(endpoint.address);
  return endpoint.address.is_ipv4() ? fmt::format("{}:{}", host, endpoint.port)
                                    : fmt::format("[{}]:{}", host, endpoint.port);
}

bool Prefix::contains(const Address& candidate) const {
  return candidate.is_ipv4() == address.is_ipv4() && clear_host_bits(candidate, length) == address;
}

Prefix parse_prefix(std::string_view text) {
  const size_t slash = text.find('/');
  const Address address = parse_address(text.substr(0, slash));
  if (slash == std::string_view::npos) return {address, kAddressBits};
  // The length of an IPv4-mapped address, which logs of dual-stack sockets have, may be of either form.
  const bool is_mapped = address.is_ipv4() && text.find(':') < slash;
  const int64_t max_length =
      address.is_ipv4() && !is_mapped ? kAddressBits - kIpv4PrefixOffset : kAddressBits;
  auto length = static_cast<uint32_t>(parse_integer(text.substr(slash + 1), 0, max_length));
  if (address.is_ipv4() && length <= kAddressBits - kIpv4PrefixOffset)
    length += kIpv4PrefixOffset;
  else if (is_mapped && length < kIpv4PrefixOffset)
    throw InputError(fmt::format("prefix \"{}\" is IPv4-mapped, so its length must be from 96 to 128", text));
  const Prefix prefix{clear_host_bits(address, length), length};
  if (!(prefix.address == address)) {
    throw InputError(fmt::format("prefix \"{}\" has host bits set; write {} or a single address", text,
                                 format_prefix(prefix)));
  }
  return prefix;
}

std::string format_prefix(const Prefix& prefix) {
  return fmt::format("{}/{}", format_address(prefix.address),
                     prefix.length - (prefix.address.is_ipv4() ? kIpv4PrefixOffset : 0));
}

SocketAddress::SocketAddress(const Endpoint& endpoint) {
  if (endpoint.address.is_ipv4()) {
    storage_.ipv4 = {AF_INET, htons(endpoint.port), {endpoint.address.words[3]}, {}};
  } else {
    storage_.ipv6.sin6_family = AF_INET6;
    storage_.ipv6.sin6_port = htons(endpoint.port);
    std::memcpy(&storage_.ipv6.sin6_addr, endpoint.address.words, sizeof(Address));
  }
}

Endpoint SocketAddress::to_endpoint() const {
  if (get_family() == AF_INET) {
    return {{{0, 0, Address::kIpv4Marker, storage_.ipv4.sin_addr.s_addr}}, ntohs(storage_.ipv4.sin_port)};
  }
  return {Address::load_ipv6(storage_.ipv6.sin6_addr.s6_addr), ntohs(storage_.ipv6.sin6_port)};
}

Endpoint get_local_endpoint(int socket) {
  SocketAddress address;
  socklen_t size = SocketAddress::kCapacity;
  check_system_call(getsockname(socket, address.get(), &size), "cannot read the socket's local address");
  return address.to_endpoint();
}

}  // namespace syntick
