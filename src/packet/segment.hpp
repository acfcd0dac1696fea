// The parsed form of a TCP segment and its IP header. Freestanding: also compiled to BPF.
#pragma once

#include "packet/address.hpp"

namespace syntick {

inline constexpr uint32_t kIpv4HeaderSize = 20;
inline constexpr uint32_t kIpv6HeaderSize = 40;
inline constexpr uint32_t kTcpHeaderSize = 20;
inline constexpr uint32_t kMaxTcpOptionsSize = 40;
inline constexpr uint8_t kDefaultTtl = 64;

inline constexpr uint8_t kFin = 0x01;
inline constexpr uint8_t kSyn = 0x02;
inline constexpr uint8_t kRst = 0x04;
inline constexpr uint8_t kPsh = 0x08;
inline constexpr uint8_t kAck = 0x10;
inline constexpr uint8_t kEce = 0x40;
inline constexpr uint8_t kCwr = 0x80;

inline constexpr uint8_t kOptionEnd = 0;
inline constexpr uint8_t kOptionNop = 1;
inline constexpr uint8_t kOptionMss = 2;
inline constexpr uint8_t kOptionWindowScale = 3;
inline constexpr uint8_t kOptionSackPermitted = 4;
inline constexpr uint8_t kOptionTimestamps = 8;

struct TcpOptions {
  uint32_t timestamp_value;
  uint32_t timestamp_echo;
  uint16_t mss;
  uint8_t window_scale;
  bool has_mss;
  bool has_window_scale;
  bool sack_permitted;
  bool has_timestamps;

  bool operator==(const TcpOptions&) const = default;
};

struct Segment {
  Flow flow{};
  uint32_t sequence = 0;
  uint32_t acknowledgement = 0;
  uint16_t window = 0;
  uint8_t flags = 0;
  uint8_t ttl = kDefaultTtl;
  uint8_t traffic_class = 0;  // DSCP and ECN bits
  TcpOptions options{};
  uint16_t payload_size = 0;
  // Offsets from the start of the IP header. Set by the parser and ignored by the writer.
  uint16_t tcp_offset = 0;
  uint16_t payload_offset = 0;

  SYNTICK_INLINE bool is_syn() const { return (flags & (kSyn | kAck | kRst | kFin)) == kSyn; }
  // True if the flags allow this segment to complete a handshake.
  SYNTICK_INLINE bool is_completion_candidate() const { return (flags & (kSyn | kAck | kRst)) == kAck; }
};

// The ACK with which a client answers `syn_ack`.
SYNTICK_INLINE Segment make_completion(const Segment& syn_ack) {
  Segment completion;
  completion.flow = syn_ack.flow.get_reverse();
  completion.sequence = syn_ack.acknowledgement;
  completion.acknowledgement = syn_ack.sequence + 1;
  completion.flags = kAck;
  completion.options.has_timestamps = syn_ack.options.has_timestamps;
  completion.options.timestamp_echo = syn_ack.options.has_timestamps ? syn_ack.options.timestamp_value : 0;
  return completion;
}

// Compares sequence numbers or timestamps modulo 2^32.
SYNTICK_INLINE bool is_before(uint32_t left, uint32_t right) {
  return static_cast<int32_t>(left - right) < 0;
}

}  // namespace syntick
