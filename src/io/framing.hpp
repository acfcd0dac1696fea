// The tunnel format: a datagram holds whole IP packets back to back, then optional zero padding.
#pragma once

#include "packet/parse.hpp"

namespace syntick {

inline constexpr uint32_t kMaxUdpPayloadSize = 65507;
inline constexpr uint32_t kMaxDatagramsPerSend = 128;  // UDP_MAX_SEGMENTS
// The UDP payload that fits a 1500-byte MTU over IPv4.
inline constexpr uint32_t kDefaultBundleSize = 1472;
// Holds any SYN, SYN-ACK or bare ACK of a real TCP stack.
inline constexpr uint32_t kSmallPacketSize = 96;

// How a sender packs datagrams.
struct DatagramFormat {
  uint32_t packets_per_datagram = 1;
  // Only a packet larger than this makes datagrams larger than this.
  uint32_t bundle_size = kDefaultBundleSize;

  bool operator==(const DatagramFormat&) const = default;
};

// True if the packet's size is the one that its IP header declares, so another packet can follow it.
inline bool is_whole_packet(PacketView packet) {
  return packet.size >= kIpv4HeaderSize && get_declared_size(packet.data) == packet.size;
}

// Splits a datagram into packets. Bytes that are neither a whole packet nor padding are returned as one
// last packet, for the caller to count as malformed. Reads up to 5 bytes past the datagram's end.
class DatagramCursor {
 public:
  DatagramCursor() = default;
  DatagramCursor(const uint8_t* data, uint32_t size) : position_(data), end_(data + size) {}

  bool has_packet() const { return position_ < end_ && *position_ != 0; }

  PacketView read_packet() {
    // Branch-free, because the IP version of consecutive packets is unpredictable.
    const uint32_t version = position_[0] >> 4;
    const uint32_t declared_size = (load_be16(position_ + 2) & -uint32_t{version == 4}) |
                                   ((kIpv6HeaderSize + load_be16(position_ + 4)) & -uint32_t{version == 6});
    const auto remaining_size = static_cast<uint32_t>(end_ - position_);
    PacketView packet{position_, declared_size};
    if (declared_size < kIpv4HeaderSize || declared_size > remaining_size) [[unlikely]] {
      packet.size = remaining_size;
    }
    position_ += packet.size;
    return packet;
  }

 private:
  const uint8_t* position_ = nullptr;
  const uint8_t* end_ = nullptr;
};

}  // namespace syntick
