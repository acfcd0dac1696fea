// Rebuilds the handshake that the current packet completes, from its cookie, for netfilter.
#pragma once

#include <linux/if_packet.h>

#include "server/bpf/packet/frames.hpp"

namespace syntick::server {

enum Sender : uint32_t { kClient, kServer };

// Sets the scratch's output to the handshake's segment with `flags`.
SYNTICK_BPF_FUNCTION int reconstruct_segment(uint32_t sender, uint32_t flags) {
  constexpr uint8_t kDscpMask = 0xfc;
  Scratch& scratch = get_singleton(scratch_map);
  const Segment& completion = scratch.segment;
  const Handshake& handshake = scratch.handshake;
  Segment& output = scratch.output;
  output = completion;
  output.flags = flags;
  output.traffic_class &= kDscpMask;
  output.options.has_window_scale = handshake.client_window_scale != kNoWindowScale;
  output.options.sack_permitted = handshake.sack_permitted;
  // Without an echo, the cookie's lowest MSS stands for a range, and a common rule drops only its first
  // value. A SYN with that one gets no SACK (restrict_offer()).
  constexpr uint16_t kLowestRangeEnd = 1219;
  const bool is_rounded =
      handshake.client_mss == kMinMssIpv4 && handshake.syn_timestamp == 0 && handshake.sack_permitted;
  output.options.mss = is_rounded ? kLowestRangeEnd : handshake.client_mss;
  if (sender == kServer) {
    output.flow = scratch.tracked.local_flow.get_reverse();
    output.sequence = completion.acknowledgement;
    output.acknowledgement = completion.sequence;
    output.window = (flags & kSyn) != 0 ? handshake.server.window : 1;  // conntrack keeps the largest
    output.options.window_scale = handshake.server.window_scale;
    output.options.timestamp_value = completion.options.timestamp_echo;
    output.options.timestamp_echo = completion.options.timestamp_value;
  } else {
    const uint32_t window = uint32_t{completion.window}
                            << (output.options.has_window_scale ? handshake.client_window_scale & 15 : 0);
    output.window = window < UINT16_MAX ? window : UINT16_MAX;
    output.options.window_scale = handshake.client_window_scale;
  }
  if ((flags & kSyn) != 0) --output.sequence;
  if ((flags & kAck) == 0) output.acknowledgement = output.options.timestamp_echo = 0;
  return 0;
}

// Like serialize_output(), with the options of a SYN. Returns the packet's size.
SYNTICK_BPF_FUNCTION uint32_t serialize_handshake_segment() {
  Scratch& scratch = get_singleton(scratch_map);
  Segment segment = scratch.output;
  segment.payload_size = 0;
  // Rules may fingerprint a SYN, so the order is that of Linux, or without timestamps that of Windows.
  const TcpOptions& options = segment.options;
  EncodedOptions encoded{};
  encoded.append_word(kMssWord | options.mss);
  if (options.has_timestamps) {
    encoded.append_word(options.sack_permitted ? kSackAndTimestampsWord : kTimestampsWord);
    encoded.append_word(options.timestamp_value);
    encoded.append_word(options.timestamp_echo);
  }
  if (options.has_window_scale) encoded.append_word(kWindowScaleWord | options.window_scale);
  if (options.sack_permitted && !options.has_timestamps) encoded.append_word(kSackWord);
  encoded.size = make_opaque(encoded.size) & 0x1c;  // bounds the loops for the verifier
  uint8_t* ip = scratch.output_bytes;
  const uint32_t size = write_segment(segment, encoded, nullptr, ip);
  // The identification or flow label follows from the completion's.
  if (segment.flow.is_ipv4()) {
    store_be16(ip + 4, load_be16(scratch.bytes + 4) - 1);
    store_be16(ip + 10, 0);
    store_raw(ip + 10, finish_checksum(sum_bytes(ip, kIpv4HeaderSize)));
  } else {
    store_be32(ip, load_be32(ip) | (load_be32(scratch.bytes) & 0xf'ffff));
  }
  return size;
}

// Replaces the packet with its handshake's SYN.
SYNTICK_INLINE bool substitute_syn(__sk_buff* packet, Scratch& scratch) {
  reconstruct_segment(kClient, scratch.handshake.has_ecn ? kSyn | kEce | kCwr : kSyn);
  return store_output(packet, serialize_handshake_segment(), false);
}

// RPS ignores a packet from a queue that the loopback device lacks, so it stays in order on this CPU.
SYNTICK_INLINE void bypass_loopback_rps(__sk_buff* packet) { packet->queue_mapping = 2; }

// Prepares the packet for store_broadcast_segment(). Conntrack sees a link-layer broadcast in PREROUTING, but
// neither IP forwarding nor TCP accepts it, and it draws no ICMP error.
SYNTICK_BPF_FUNCTION int make_broadcast(__sk_buff* packet) {
  constexpr uint32_t kMaxTcpSize = 40;  // of a reconstructed segment
  const Context context;
  // IP discards the padding. The packet cannot end before its old TCP header.
  const uint32_t size = kEthernetHeaderSize + context.scratch->segment.tcp_offset + kMaxTcpSize;
  const uint16_t header[] = {0xffff, 0xffff, 0xffff, 0, 0, 0, static_cast<uint16_t>(packet->protocol)};
  return (context.scratch->link_header_size != 0 ||
          call_helper<BPF_FUNC_skb_change_head>(packet, sizeof(header), uint64_t{0}) == 0) &&
         call_helper<BPF_FUNC_skb_change_tail>(packet, size, uint64_t{0}) == 0 &&
         call_helper<BPF_FUNC_skb_store_bytes>(packet, 0, header, sizeof(header), uint64_t{0}) == 0 &&
         call_helper<BPF_FUNC_skb_change_type>(packet, PACKET_BROADCAST) == 0;
}

SYNTICK_BPF_FUNCTION int store_broadcast_segment(__sk_buff* packet, uint32_t sender, uint32_t flags) {
  Scratch& scratch = get_singleton(scratch_map);
  reconstruct_segment(sender, flags);
  const uint64_t size = bpf::clamp_size<1, sizeof(Scratch::output_bytes)>(serialize_handshake_segment());
  return call_helper<BPF_FUNC_skb_store_bytes>(packet, kEthernetHeaderSize, scratch.output_bytes, size,
                                               uint64_t{BPF_F_RECOMPUTE_CSUM}) == 0;
}

}  // namespace syntick::server
