// Parsers for IP and TCP headers. Freestanding: also compiled to BPF, whose verifier requires that bounds
// are checked against an end pointer.
#pragma once

#include "packet/checksum.hpp"
#include "packet/segment.hpp"

namespace syntick {

enum class ParseStatus : uint8_t {
  kOk,
  kNotTcp,
  kTruncated,
  kBadIpHeader,
  kFragment,
  kBadTcpHeader,
  kBadOptions,
  kBadChecksum,
};

struct IpHeader {
  Address source;
  Address destination;
  uint32_t total_size;
  uint32_t header_size;      // includes IPv4 options and IPv6 extension headers
  uint16_t fragment_offset;  // in bytes
  bool is_fragment;
  uint8_t protocol;
  uint8_t ttl;
  uint8_t traffic_class;
};

inline constexpr uint32_t kMaxExtensionHeaders =
    5;                                             // each kind once, and destination options twice (RFC 8200)
inline constexpr uint32_t kMaxIpHeaderSize = 512;  // of a packet that belongs to a cookie's handshake
inline constexpr uint32_t kMaxHeaderChainSize = kIpv6HeaderSize + kMaxExtensionHeaders * 2048;

// The size that the IP header at `data` declares, or 0 for another IP version. Reads 6 bytes.
SYNTICK_INLINE uint32_t get_declared_size(const uint8_t* data) {
  const uint32_t version = data[0] >> 4;
  if (version == 4) return load_be16(data + 2);
  return version == 6 ? kIpv6HeaderSize + load_be16(data + 4) : 0;
}

SYNTICK_INLINE ParseStatus parse_ipv4_header(const uint8_t* data, IpHeader& header) {
  const uint16_t fragment_field = load_be16(data + 6);
  header = {.source = Address::load_ipv4(data + 12),
            .destination = Address::load_ipv4(data + 16),
            .total_size = load_be16(data + 2),
            .header_size = (data[0] & 0x0fU) * 4,
            .fragment_offset = static_cast<uint16_t>(fragment_field << 3),
            .is_fragment = (fragment_field & 0x3fff) != 0,
            .protocol = data[9],
            .ttl = data[8],
            .traffic_class = data[1]};
  return header.header_size < kIpv4HeaderSize ? ParseStatus::kBadIpHeader : ParseStatus::kOk;
}

SYNTICK_INLINE ParseStatus parse_ipv6_header(const uint8_t* data, const uint8_t* end, IpHeader& header,
                                             uint32_t max_header_size) {
  constexpr uint8_t kHopByHop = 0, kRouting = 43, kFragment = 44, kDestinationOptions = 60;
  header = {.source = Address::load_ipv6(data + 8),
            .destination = Address::load_ipv6(data + 24),
            .total_size = kIpv6HeaderSize + load_be16(data + 4),
            .header_size = kIpv6HeaderSize,
            .fragment_offset = 0,
            .is_fragment = false,
            .protocol = data[6],
            .ttl = data[7],
            .traffic_class = static_cast<uint8_t>(load_be16(data) >> 4)};
  // An IPv4-mapped address on the wire would alias an IPv4 flow.
  if (header.source.is_ipv4() || header.destination.is_ipv4()) return ParseStatus::kBadIpHeader;
  for (uint32_t count = 0; count <= kMaxExtensionHeaders; ++count) {
    const uint8_t type = header.protocol;
    if (header.fragment_offset != 0 ||
        (type != kHopByHop && type != kRouting && type != kFragment && type != kDestinationOptions)) {
      return ParseStatus::kOk;
    }
    const uint8_t* extension = data + header.header_size;
    if (extension + 8 > end) return ParseStatus::kTruncated;
    header.protocol = extension[0];
    if (type == kFragment) {
      header.fragment_offset = load_be16(extension + 2) & 0xfff8;
      header.is_fragment = true;
    }
    header.header_size += type == kFragment ? 8 : 8 + extension[1] * 8U;
    if (header.header_size > max_header_size) break;
  }
  return ParseStatus::kBadIpHeader;
}

// Does not require the payload to lie before `end`, so it also reads the packet quoted in an ICMP error.
SYNTICK_INLINE ParseStatus parse_ip_header(const uint8_t* data, const uint8_t* end, IpHeader& header,
                                           uint32_t max_header_size = kMaxIpHeaderSize) {
  if (data + kIpv4HeaderSize > end) return ParseStatus::kTruncated;
  ParseStatus status = ParseStatus::kBadIpHeader;
  if (data[0] >> 4 == 4) {
    status = parse_ipv4_header(data, header);
  } else if (data[0] >> 4 == 6) {
    if (data + kIpv6HeaderSize > end) return ParseStatus::kTruncated;
    status = parse_ipv6_header(data, end, header, max_header_size);
  }
  if (status != ParseStatus::kOk) return status;
  return header.header_size > header.total_size ? ParseStatus::kBadIpHeader : ParseStatus::kOk;
}

// Reads the fixed TCP header at `tcp`. Leaves `segment.options` unchanged.
SYNTICK_INLINE ParseStatus parse_tcp_header(const uint8_t* tcp, const uint8_t* end, const IpHeader& header,
                                            Segment& segment) {
  if (tcp + kTcpHeaderSize > end || header.header_size + kTcpHeaderSize > header.total_size) {
    return ParseStatus::kTruncated;
  }
  const uint32_t tcp_header_size = (tcp[12] >> 4) * 4U;
  const uint32_t payload_offset = header.header_size + tcp_header_size;
  segment.flow = {header.source, header.destination, load_be16(tcp), load_be16(tcp + 2)};
  segment.sequence = load_be32(tcp + 4);
  segment.acknowledgement = load_be32(tcp + 8);
  segment.flags = tcp[13];
  segment.window = load_be16(tcp + 14);
  segment.ttl = header.ttl;
  segment.traffic_class = header.traffic_class;
  segment.tcp_offset = static_cast<uint16_t>(header.header_size);
  segment.payload_offset = static_cast<uint16_t>(payload_offset);
  segment.payload_size = static_cast<uint16_t>(header.total_size - payload_offset);
  if (tcp_header_size < kTcpHeaderSize || payload_offset > header.total_size)
    return ParseStatus::kBadTcpHeader;
  return ParseStatus::kOk;
}

// Unknown options are skipped. A known option must have its proper length, and its last occurrence counts.
SYNTICK_INLINE ParseStatus parse_tcp_options(const uint8_t* data, uint32_t size, TcpOptions& options) {
  options = {};
  for (uint32_t offset = 0; offset < size && data[offset] != kOptionEnd;) {
    const uint8_t* option = data + offset;
    if (option[0] == kOptionNop) {
      ++offset;
      continue;
    }
    if (offset + 2 > size || option[1] < 2 || offset + option[1] > size) return ParseStatus::kBadOptions;
    offset += option[1];
    switch (option[0]) {
      case kOptionMss:
        if (option[1] != 4) return ParseStatus::kBadOptions;
        options.has_mss = true;
        options.mss = load_be16(option + 2);
        break;
      case kOptionWindowScale:
        if (option[1] != 3) return ParseStatus::kBadOptions;
        options.has_window_scale = true;
        options.window_scale = option[2];
        break;
      case kOptionSackPermitted:
        if (option[1] != 2) return ParseStatus::kBadOptions;
        options.sack_permitted = true;
        break;
      case kOptionTimestamps:
        if (option[1] != 10) return ParseStatus::kBadOptions;
        options.has_timestamps = true;
        options.timestamp_value = load_be32(option + 2);
        options.timestamp_echo = load_be32(option + 6);
        break;
      default:
        break;
    }
  }
  return ParseStatus::kOk;
}

SYNTICK_INLINE bool has_valid_checksums(const uint8_t* data, const Segment& segment) {
  if (segment.flow.is_ipv4() && finish_checksum(sum_bytes(data, segment.tcp_offset)) != 0) return false;
  const uint32_t tcp_size = segment.payload_offset - segment.tcp_offset + segment.payload_size;
  return finish_checksum(sum_pseudo_header(segment.flow, tcp_size) +
                         sum_bytes(data + segment.tcp_offset, tcp_size)) == 0;
}

// Parses a whole, unfragmented TCP packet. The caller checks has_valid_checksums() where it matters.
SYNTICK_INLINE ParseStatus parse_segment(PacketView packet, Segment& segment) {
  const uint8_t* end = packet.data + packet.size;
  IpHeader header;
  ParseStatus status = parse_ip_header(packet.data, end, header);
  if (status != ParseStatus::kOk) return status;
  if (header.protocol != kProtocolTcp) return ParseStatus::kNotTcp;
  if (header.is_fragment) return ParseStatus::kFragment;
  if (header.total_size > packet.size) return ParseStatus::kTruncated;
  status = parse_tcp_header(packet.data + header.header_size, end, header, segment);
  if (status != ParseStatus::kOk) return status;
  const uint32_t options_offset = header.header_size + kTcpHeaderSize;
  return parse_tcp_options(packet.data + options_offset, segment.payload_offset - options_offset,
                           segment.options);
}

}  // namespace syntick
