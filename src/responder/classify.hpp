// Classifies one packet of any shape. Freestanding: also compiled to BPF.
#pragma once

#include "packet/parse.hpp"
#include "packet/service_set.hpp"
#include "responder/outcome.hpp"

namespace syntick {

// False for multicast, broadcast, loopback and unspecified addresses.
SYNTICK_INLINE bool is_unicast_source(const Address& address) {
  const uint32_t last_word = __builtin_bswap32(address.words[3]);
  if (address.is_ipv4()) return last_word >> 28 != 0xe && last_word >> 24 != 127 && last_word + 1 > 1;
  return (address.words[0] & 0xff) != 0xff &&
         ((address.words[0] | address.words[1] | address.words[2]) != 0 || last_word > 1);
}

// Reads the IP header and the fixed TCP header. kSynAnswered and kSegment are provisional: the options and
// the checksums remain to be checked.
SYNTICK_INLINE Outcome classify_headers(const uint8_t* data, const uint8_t* end, const auto& services,
                                        Segment& segment) {
  IpHeader header{};
  const ParseStatus ip_status = parse_ip_header(data, end, header, kMaxHeaderChainSize);
  if (ip_status != ParseStatus::kOk) {
    if (!(header.destination == Address{}) && !services.contains_address(header.destination))
      return Outcome::kOtherTraffic;
    return ip_status == ParseStatus::kTruncated ? Outcome::kTruncated : Outcome::kBadIpHeader;
  }
  if (header.protocol != kProtocolTcp || !services.contains_address(header.destination))
    return Outcome::kOtherTraffic;
  // A fragment that overlaps the TCP header could turn a segment into a SYN on reassembly (RFC 1858).
  if (header.fragment_offset != 0)
    return header.fragment_offset < 16 ? Outcome::kBadFragment : Outcome::kFragment;

  const ParseStatus tcp_status = parse_tcp_header(data + header.header_size, end, header, segment);
  if (tcp_status == ParseStatus::kTruncated)
    return header.is_fragment ? Outcome::kBadFragment : Outcome::kTruncated;
  if (!services.contains(header.destination, segment.flow.destination_port)) return Outcome::kOtherTraffic;
  if (header.is_fragment) return (segment.flags & kSyn) != 0 ? Outcome::kBadFragment : Outcome::kFragment;
  if (tcp_status != ParseStatus::kOk) return Outcome::kBadTcpHeader;
  // No cookie's handshake has such a header, but a session may.
  if (header.header_size > kMaxIpHeaderSize)
    return (segment.flags & kSyn) != 0 ? Outcome::kBadIpHeader : Outcome::kOtherTraffic;
  if ((segment.flags & kSyn) != 0 && (segment.flags & (kFin | kRst)) != 0) return Outcome::kBadFlags;
  if (!segment.is_syn()) return Outcome::kSegment;
  if (!is_unicast_source(header.source) || services.contains_address(header.source))
    return Outcome::kBadSource;
  return Outcome::kSynAnswered;
}

// For a kSegment on its way to a server: drops what no connection of a service can need. A server's own
// program must not apply this, because the host may connect out from a port in a service's range.
SYNTICK_INLINE Outcome screen_segment(uint32_t tcp_flags) {
  if ((tcp_flags & kSyn) != 0) return Outcome::kSynAck;
  return (tcp_flags & (kAck | kRst)) == 0 ? Outcome::kBadFlags : Outcome::kSegment;
}

// Applies every check that needs no key. `segment` is complete for kSynAnswered and kSegment.
SYNTICK_INLINE Outcome classify_packet(PacketView packet, const ServiceSet& services, Segment& segment) {
  const Outcome outcome = classify_headers(packet.data, packet.data + packet.size, services, segment);
  if (outcome != Outcome::kSynAnswered && outcome != Outcome::kSegment) return outcome;
  if (uint32_t{segment.payload_offset} + segment.payload_size > packet.size) return Outcome::kTruncated;
  if (outcome == Outcome::kSegment && screen_segment(segment.flags) != outcome)
    return screen_segment(segment.flags);
  if (!has_valid_checksums(packet.data, segment)) return Outcome::kBadChecksum;
  const uint32_t options_offset = segment.tcp_offset + kTcpHeaderSize;
  const ParseStatus status = parse_tcp_options(packet.data + options_offset,
                                               segment.payload_offset - options_offset, segment.options);
  return status == ParseStatus::kOk ? outcome : Outcome::kBadOptions;
}

}  // namespace syntick
