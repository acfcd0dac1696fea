// Reads the headers of a packet without IP options, for the programs that have no scratch.
#pragma once

#include "bpf/helpers.hpp"
#include "packet/parse.hpp"

namespace syntick::server {

struct Headers {
  Flow flow;
  uint32_t sequence;
  uint32_t acknowledgement;
  uint16_t window;
  uint8_t flags;
  uint8_t protocol;

  // Otherwise only the addresses are valid.
  SYNTICK_INLINE bool is_tcp() const { return protocol == kProtocolTcp; }
};

// `load_bytes(output, size)` copies from the IP header on.
SYNTICK_INLINE bool load_headers(auto load_bytes, Headers& headers) {
  constexpr uint32_t kTransportSize = 16;
  alignas(8) uint8_t bytes[kIpv6HeaderSize + kTransportSize];
  const auto parse_headers = [&](const Address& source, const Address& destination, uint8_t protocol,
                                 const uint8_t* tcp) __attribute__((always_inline)) {
    headers = {{source, destination, load_be16(tcp), load_be16(tcp + 2)},
               load_be32(tcp + 4),
               load_be32(tcp + 8),
               load_be16(tcp + 14),
               tcp[13],
               protocol};
    return true;
  };
  if (load_bytes(bytes, kIpv4HeaderSize + kTransportSize) != 0) return false;
  if (bytes[0] >> 4 == 4) {
    return parse_headers(Address::load_ipv4(bytes + 12), Address::load_ipv4(bytes + 16), bytes[9],
                         bytes + kIpv4HeaderSize);
  }
  return load_bytes(bytes, sizeof(bytes)) == 0 &&
         parse_headers(Address::load_ipv6(bytes + 8), Address::load_ipv6(bytes + 24), bytes[6],
                       bytes + kIpv6HeaderSize);
}

// For a tc program or a socket filter. The headers begin `offset` bytes after the packet's own IP header
// does.
SYNTICK_INLINE bool load_packet_headers(__sk_buff* packet, Headers& headers, uint32_t offset = 0) {
  return load_headers(
      [&](uint8_t* output, uint32_t size) __attribute__((always_inline)) {
        return bpf::call_helper<BPF_FUNC_skb_load_bytes_relative>(packet, offset, output, size,
                                                                  BPF_HDR_START_NET);
      },
      headers);
}

}  // namespace syntick::server
