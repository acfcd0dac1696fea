// Finds the session of a TCP segment, or of the segment that a "packet too big" error quotes.
#pragma once

#include "directory/bpf/maps.hpp"
#include "packet/parse.hpp"

namespace syntick::directory {

inline constexpr uint8_t kProtocolIcmp = 1;
inline constexpr uint8_t kProtocolUdp = 17;
inline constexpr uint8_t kProtocolIcmpv6 = 58;

struct SessionPacket {
  Flow flow;  // from the client
  uint32_t size;
  // From the IP header. Both are 0 for an error, and for a fragment.
  uint32_t tcp_offset;
  uint32_t payload_offset;
  uint32_t acknowledgement;

  // An error takes another path than its session, and so does not show that the session has moved.
  SYNTICK_INLINE bool is_whole_segment() const { return payload_offset != 0; }
};

SYNTICK_INLINE bool load_bytes(__sk_buff* packet, uint32_t offset, auto& value) {
  return call_helper<BPF_FUNC_skb_load_bytes>(packet, offset, &value, sizeof(value)) == 0;
}

SYNTICK_INLINE bool store_bytes(__sk_buff* packet, uint32_t offset, const auto& value) {
  return call_helper<BPF_FUNC_skb_store_bytes>(packet, offset, &value, sizeof(value), uint64_t{0}) == 0;
}

// Returns a ParseStatus.
SYNTICK_BPF_FUNCTION uint32_t parse_linear_header(__sk_buff* packet, uint64_t offset,
                                                  Words<IpHeader>* header) {
  if (header == nullptr) return static_cast<uint32_t>(ParseStatus::kBadIpHeader);
  return static_cast<uint32_t>(parse_ip_header(bpf::get_packet_pointer(packet->data) + (offset & 1023),
                                               bpf::get_packet_pointer(packet->data_end),
                                               bpf::get_value(header)));
}

SYNTICK_INLINE bool read_ip_header(__sk_buff* packet, uint32_t offset, IpHeader& header) {
  auto status = static_cast<ParseStatus>(parse_linear_header(packet, offset, bpf::get_words(header)));
  if (status == ParseStatus::kTruncated) {
    const uint32_t size = offset + kMaxIpHeaderSize;
    call_helper<BPF_FUNC_skb_pull_data>(packet, packet->len < size ? packet->len : size);
    status = static_cast<ParseStatus>(parse_linear_header(packet, offset, bpf::get_words(header)));
  }
  return status == ParseStatus::kOk && header.fragment_offset == 0;
}

// `offset` is that of the IP header. False for any other packet.
SYNTICK_BPF_FUNCTION int read_session_packet(__sk_buff* packet, uint32_t offset,
                                             Words<SessionPacket>* output) {
  IpHeader header{};
  alignas(4) uint8_t start[13]{};
  if (output == nullptr || !read_ip_header(packet, offset, header)) return false;
  offset += header.header_size;
  if (!load_bytes(packet, offset, start)) return false;
  SessionPacket& result = bpf::get_value(output);
  result = {{header.source, header.destination, load_be16(start), load_be16(start + 2)},
            header.total_size,
            0,
            0,
            load_be32(start + 8)};
  if (header.protocol == kProtocolTcp) {
    if (header.is_fragment) return true;
    result.tcp_offset = header.header_size;
    result.payload_offset = header.header_size + (start[12] >> 4) * 4;
    return true;
  }
  const bool is_too_big = header.source.is_ipv4()
                              ? header.protocol == kProtocolIcmp && start[0] == 3 && start[1] == 4
                              : header.protocol == kProtocolIcmpv6 && start[0] == 2;
  uint32_t ports = 0;
  offset += 8;
  if (!is_too_big || !read_ip_header(packet, offset, header) || header.protocol != kProtocolTcp ||
      header.source != result.flow.destination || !load_bytes(packet, offset + header.header_size, ports)) {
    return false;
  }
  result.flow.source = header.destination;
  result.flow.source_port = __builtin_bswap16(ports >> 16);
  result.flow.destination_port = __builtin_bswap16(ports);
  return true;
}

}  // namespace syntick::directory
