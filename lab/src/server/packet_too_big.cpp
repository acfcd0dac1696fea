#include "server/packet_too_big.hpp"

#include <netinet/icmp6.h>
#include <netinet/in.h>
#include <netinet/ip_icmp.h>

#include "packet/parse.hpp"

namespace syntick::lab {
namespace {

constexpr uint32_t kIcmpHeaderSize = 8;
constexpr uint32_t kMinQuotedTcpSize = 8;  // the ports and the sequence number

// Returns the reported MTU, or 0 if the message is of another type or corrupt.
uint32_t parse_mtu(const IpHeader& header, const uint8_t* icmp, uint32_t size) {
  const uint64_t sum = sum_bytes(icmp, size);
  if (header.destination.is_ipv4()) {
    const bool is_match =
        header.protocol == IPPROTO_ICMP && icmp[0] == ICMP_DEST_UNREACH && icmp[1] == ICMP_FRAG_NEEDED;
    return is_match && finish_checksum(sum) == 0 ? load_be16(icmp + 6) : 0;
  }
  const uint64_t pseudo_sum =
      sum_pseudo_header({header.source, header.destination, 0, 0}, size, IPPROTO_ICMPV6);
  const bool is_match = header.protocol == IPPROTO_ICMPV6 && icmp[0] == ICMP6_PACKET_TOO_BIG;
  return is_match && finish_checksum(pseudo_sum + sum) == 0 ? load_be32(icmp + 4) : 0;
}

}  // namespace

std::optional<PacketTooBig> parse_packet_too_big(PacketView packet) {
  IpHeader header{};
  if (parse_ip_header(packet.data, packet.data + packet.size, header) != ParseStatus::kOk ||
      header.is_fragment || header.total_size > packet.size ||
      header.header_size + kIcmpHeaderSize > header.total_size) {
    return std::nullopt;
  }
  const uint8_t* icmp = packet.data + header.header_size;
  const uint32_t icmp_size = header.total_size - header.header_size;
  const uint32_t mtu = parse_mtu(header, icmp, icmp_size);
  const uint8_t* quote = icmp + kIcmpHeaderSize;
  IpHeader quoted{};
  if (mtu == 0 || parse_ip_header(quote, icmp + icmp_size, quoted) != ParseStatus::kOk ||
      quoted.protocol != kProtocolTcp ||
      kIcmpHeaderSize + quoted.header_size + kMinQuotedTcpSize > icmp_size) {
    return std::nullopt;
  }
  const uint8_t* tcp = quote + quoted.header_size;
  return PacketTooBig{
      {quoted.source, quoted.destination, load_be16(tcp), load_be16(tcp + 2)}, load_be32(tcp + 4), mtu};
}

}  // namespace syntick::lab
