// A forged packet as an Ethernet frame, from which further ones differ in their source address, source port
// and sequence numbers. Forging each from scratch costs twice as much (journal/dpdk-speed.md).
#pragma once

#include <cstring>

#include "flood/derived_sequence.hpp"
#include "flood/packet_forger.hpp"
#include "memif/packet_layout.hpp"
#include "packet/ethernet.hpp"

namespace syntick::lab {

// `link_header` has the two MAC addresses. Returns the frame's size.
SYNTICK_INLINE uint32_t write_forged_frame(const uint8_t* link_header, const ForgedPacket& packet,
                                           uint8_t* __restrict frame) {
  std::memcpy(frame, link_header, 2 * kMacAddressSize);
  store_be16(frame + 2 * kMacAddressSize, packet.bytes[0] >> 4 == 4 ? kEtherTypeIpv4 : kEtherTypeIpv6);
  std::memcpy(frame + kEthernetHeaderSize, packet.bytes.data(), kSmallPacketSize);
  return kEthernetHeaderSize + packet.size;
}

class alignas(64) FrameTemplate {
 public:
  // Needs forger.has_random_tuples().
  SYNTICK_INLINE void assign(const uint8_t* link_header, const ForgedPacket& packet,
                             const PacketForger& forger) {
    const uint8_t* ip = packet.bytes.data();
    const bool is_ipv4 = ip[0] >> 4 == 4;
    const PacketLayout layout(ip);
    const uint8_t* tcp = ip + layout.tcp_offset;
    size_ = write_forged_frame(link_header, packet, bytes_);
    tcp_offset_ = kEthernetHeaderSize + layout.tcp_offset;
    address_offset_ = kEthernetHeaderSize + (is_ipv4 ? 12 : 20);
    // IPv6 has no header checksum, so that store goes where the TCP checksum will be.
    ip_checksum_offset_ = is_ipv4 ? kEthernetHeaderSize + 10 : tcp_offset_ + 16;
    flow_ = layout.load_flow(ip);
    const FloodKind kind = forger.get_plan().kind;
    acknowledgement_mask_ = kind == FloodKind::kSyn ? 0 : UINT32_MAX;
    address_mask_ = forger.get_random_address_bits(is_ipv4 ? Family::kIpv4 : Family::kIpv6);
    port_mask_ = kind == FloodKind::kSynAck ? 0 : kFirstClientPort - 1;
    // The sums without the fields that vary (RFC 1624).
    ip_sum_ = (load_raw<uint16_t>(ip + 10) ^ 0xffffU) + uint64_t{~flow_.source.words[3]};
    tcp_sum_ = (load_raw<uint16_t>(tcp + 16) ^ 0xffffU) + uint64_t{~flow_.source.words[3]} +
               (load_raw<uint16_t>(tcp) ^ 0xffffU) + ~load_raw<uint32_t>(tcp + 4) +
               ~load_raw<uint32_t>(tcp + 8);
    prefixes_ = fold_prefixes(flow_);
  }

  // The tuple is from the low 42 of `random_bits`. Returns the frame's size.
  SYNTICK_INLINE uint32_t write_frame(uint64_t random_bits, uint8_t* __restrict frame) const {
    const uint32_t address = flow_.source.words[3] ^ (static_cast<uint32_t>(random_bits) & address_mask_);
    const auto port = static_cast<uint16_t>(flow_.source_port ^ (random_bits >> 32 & port_mask_));
    const Flow flow{
        {{prefixes_, 0, 0, address}}, {{0, 0, 0, flow_.destination.words[3]}}, port, flow_.destination_port};
    const uint32_t acknowledgement = random_bits * kGoldenRatio >> 32 & acknowledgement_mask_;
    const uint32_t sequence = __builtin_bswap32(derive_sequence(flow) + acknowledgement);
    const uint32_t wire_acknowledgement = __builtin_bswap32(acknowledgement);
    const uint16_t wire_port = __builtin_bswap16(port);
    uint8_t* tcp = frame + tcp_offset_;
    std::memcpy(frame, bytes_, sizeof(bytes_));
    store_raw(frame + address_offset_, address);
    store_raw(frame + ip_checksum_offset_, finish_checksum(ip_sum_ + address));
    store_raw(tcp, wire_port);
    store_raw(tcp + 4, sequence);
    store_raw(tcp + 8, wire_acknowledgement);
    store_raw(tcp + 16, finish_checksum(tcp_sum_ + address + wire_port + sequence + wire_acknowledgement));
    return size_;
  }

 private:
  uint8_t bytes_[112];
  uint64_t ip_sum_;
  uint64_t tcp_sum_;
  Flow flow_;
  uint32_t prefixes_;
  uint32_t acknowledgement_mask_;
  uint32_t address_mask_;
  uint16_t port_mask_;
  uint8_t size_;
  uint8_t tcp_offset_;
  uint8_t address_offset_;  // of the source's last word
  uint8_t ip_checksum_offset_;
};

}  // namespace syntick::lab
