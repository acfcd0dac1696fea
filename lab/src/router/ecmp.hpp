// Reads what the router needs from a packet: its destination and the hash of its 5-tuple. The TCP header
// beyond the ports is never read.
#pragma once

#include "model/random.hpp"
#include "packet/checksum.hpp"

namespace syntick::lab {

// `flow` goes from the client to the service.
SYNTICK_INLINE uint64_t hash_tuple(const Flow& flow) {
  const auto fold = [](const Address& address) {
    return (address.words[0] | uint64_t{address.words[1]} << 32) * kGoldenRatio +
           (address.words[3] | uint64_t{address.words[2]} << 32);
  };
  const uint64_t ports = flow.source_port | uint64_t{flow.destination_port} << 16;
  return mix_bits(fold(flow.source) * kGoldenRatio + (fold(flow.destination) ^ ports << 32));
}

// The choices use different bits of the hash, so every filter carries flows of every server.
inline uint32_t select_server(uint64_t tuple_hash, uint32_t server_count) {
  return scale_to_range(static_cast<uint32_t>(tuple_hash >> 32), server_count);
}
// Seed 0 leaves the hash as it is.
inline uint64_t reseed_hash(uint64_t tuple_hash, uint32_t seed) {
  return seed == 0 ? tuple_hash : mix_bits(tuple_hash + seed);
}
inline uint32_t select_filter(uint64_t tuple_hash, uint32_t filter_count) {
  return scale_to_range(static_cast<uint32_t>(tuple_hash), filter_count);
}

// `packet` must be is_whole_packet().
inline Address get_destination(PacketView packet) {
  return packet.data[0] >> 4 == 4 ? Address::load_ipv4(packet.data + 16)
                                  : Address::load_ipv6(packet.data + 24);
}

// An ICMP error hashes like the flow that it quotes (RFC 7690). Fragments and protocols other than TCP hash
// by their addresses alone.
uint64_t hash_unusual_packet(PacketView packet);

// `packet` must be is_whole_packet().
SYNTICK_INLINE uint64_t hash_inbound_packet(PacketView packet) {
  const uint8_t* data = packet.data;
  if (data[0] == 0x45 && packet.size >= 24 && data[9] == kProtocolTcp &&
      (load_be16(data + 6) & 0x3fff) == 0) {
    return hash_tuple({Address::load_ipv4(data + 12), Address::load_ipv4(data + 16), load_be16(data + 20),
                       load_be16(data + 22)});
  }
  if (data[0] >> 4 == 6 && packet.size >= 44 && data[6] == kProtocolTcp) {
    return hash_tuple({Address::load_ipv6(data + 8), Address::load_ipv6(data + 24), load_be16(data + 40),
                       load_be16(data + 42)});
  }
  return hash_unusual_packet(packet);
}

}  // namespace syntick::lab
