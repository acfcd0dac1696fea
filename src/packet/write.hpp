// Serializes a Segment as an IP packet. Freestanding.
#pragma once

#include "packet/checksum.hpp"
#include "packet/segment.hpp"

namespace syntick {

inline constexpr uint32_t kMaxHeadersSize = kIpv6HeaderSize + kTcpHeaderSize + kMaxTcpOptionsSize;

// The first word of each option with its NOP padding, big-endian. MSS and scale go in the low bits.
inline constexpr uint32_t kMssWord = 0x02040000;
inline constexpr uint32_t kWindowScaleWord = 0x01030300;
inline constexpr uint32_t kSackWord = 0x01010402;
inline constexpr uint32_t kSackBlockWord = 0x0101050a;  // of an option with one block
inline constexpr uint32_t kTimestampsWord = 0x0101080a;
inline constexpr uint32_t kSackAndTimestampsWord = 0x0402080a;

struct EncodedOptions {
  uint8_t bytes[kMaxTcpOptionsSize];
  uint32_t size;  // a multiple of 4

  SYNTICK_INLINE void append_word(uint32_t word) {
    store_be32(bytes + size, word);
    size += 4;
  }

  SYNTICK_INLINE void append_sack_block(uint32_t begin, uint32_t end) {
    append_word(kSackBlockWord);
    append_word(begin);
    append_word(end);
  }
};

SYNTICK_INLINE EncodedOptions encode_options(const TcpOptions& options) {
  EncodedOptions encoded{};
  if (options.has_mss) encoded.append_word(kMssWord | options.mss);
  if (options.has_window_scale) encoded.append_word(kWindowScaleWord | options.window_scale);
  if (options.has_timestamps) {
    encoded.append_word(options.sack_permitted ? kSackAndTimestampsWord : kTimestampsWord);
    encoded.append_word(options.timestamp_value);
    encoded.append_word(options.timestamp_echo);
  } else if (options.sack_permitted) {
    encoded.append_word(kSackWord);
  }
  return encoded;
}

// Returns the header's size. IPv4 packets have the don't-fragment bit and identification 0 (RFC 6864).
SYNTICK_INLINE uint32_t write_ip_header(const Segment& segment, uint32_t transport_size, uint8_t* output,
                                        uint8_t protocol = kProtocolTcp) {
  const Flow& flow = segment.flow;
  if (flow.is_ipv4()) {
    store_be32(output, 0x45000000U | segment.traffic_class << 16 | (kIpv4HeaderSize + transport_size));
    store_be32(output + 4, 0x4000);
    store_be32(output + 8, uint32_t{segment.ttl} << 24 | protocol << 16);
    store_raw(output + 12, flow.source.words[3]);
    store_raw(output + 16, flow.destination.words[3]);
    store_raw(output + 10, finish_checksum(sum_bytes(output, kIpv4HeaderSize)));
    return kIpv4HeaderSize;
  }
  store_be32(output, 0x60000000U | segment.traffic_class << 20);
  store_be32(output + 4, transport_size << 16 | protocol << 8 | segment.ttl);
  __builtin_memcpy(output + 8, flow.source.words, sizeof(Address));
  __builtin_memcpy(output + 24, flow.destination.words, sizeof(Address));
  return kIpv6HeaderSize;
}

// Writes `options` instead of `segment.options`, then `segment.payload_size` bytes of `payload`.
// `output` must hold kMaxHeadersSize bytes and the payload. Returns the packet's size.
SYNTICK_INLINE uint32_t write_segment(const Segment& segment, const EncodedOptions& options,
                                      const uint8_t* payload, uint8_t* output) {
  const uint32_t tcp_header_size = kTcpHeaderSize + options.size;
  const uint32_t tcp_size = tcp_header_size + segment.payload_size;
  const uint32_t ip_header_size = write_ip_header(segment, tcp_size, output);
  uint8_t* tcp = output + ip_header_size;
  store_be16(tcp, segment.flow.source_port);
  store_be16(tcp + 2, segment.flow.destination_port);
  store_be32(tcp + 4, segment.sequence);
  store_be32(tcp + 8, segment.acknowledgement);
  store_be32(tcp + 12, tcp_header_size << 26 | segment.flags << 16 | segment.window);
  store_be32(tcp + 16, 0);
  for (uint32_t offset = 0; offset < options.size; offset += 4) {
    store_raw(tcp + kTcpHeaderSize + offset, load_raw<uint32_t>(options.bytes + offset));
  }
  if (payload != nullptr) __builtin_memcpy(tcp + tcp_header_size, payload, segment.payload_size);
  store_raw(tcp + 16, finish_checksum(sum_pseudo_header(segment.flow, tcp_size) + sum_bytes(tcp, tcp_size)));
  return ip_header_size + tcp_size;
}

SYNTICK_INLINE uint32_t write_segment(const Segment& segment, const uint8_t* payload, uint8_t* output) {
  return write_segment(segment, encode_options(segment.options), payload, output);
}

}  // namespace syntick
