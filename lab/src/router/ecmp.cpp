#include "router/ecmp.hpp"

#include "packet/parse.hpp"

namespace syntick::lab {
namespace {

constexpr uint8_t kProtocolIcmp = 1;
constexpr uint8_t kProtocolIcmpv6 = 58;
constexpr uint32_t kIcmpHeaderSize = 8;

bool is_icmp_error(uint8_t protocol, uint8_t type) {
  // Destination unreachable, time exceeded and parameter problem; all ICMPv6 types below 128.
  if (protocol == kProtocolIcmp) return type == 3 || type == 11 || type == 12;
  return protocol == kProtocolIcmpv6 && type < 128;
}

Flow read_flow(const IpHeader& header, const uint8_t* data, const uint8_t* end) {
  const uint8_t* ports = data + header.header_size;
  if (header.protocol != kProtocolTcp || header.is_fragment || ports + 4 > end)
    return {header.source, header.destination, 0, 0};
  return {header.source, header.destination, load_be16(ports), load_be16(ports + 2)};
}

}  // namespace

uint64_t hash_unusual_packet(PacketView packet) {
  const uint8_t* end = packet.data + packet.size;
  IpHeader header{};
  if (parse_ip_header(packet.data, end, header) != ParseStatus::kOk) return 0;
  if (header.fragment_offset == 0 && header.header_size + kIcmpHeaderSize < packet.size &&
      is_icmp_error(header.protocol, packet.data[header.header_size])) {
    const uint8_t* quote = packet.data + header.header_size + kIcmpHeaderSize;
    IpHeader quoted_header{};
    if (parse_ip_header(quote, end, quoted_header) == ParseStatus::kOk)
      return hash_tuple(read_flow(quoted_header, quote, end).get_reverse());
  }
  return hash_tuple(read_flow(header, packet.data, end));
}

}  // namespace syntick::lab
