// Reads the current packet in full, and replaces its contents. Both work on copies: before a program that
// writes packets directly runs, Linux would make every packet writable.
#pragma once

#include "packet/ethernet.hpp"
#include "packet/write.hpp"
#include "server/bpf/packet/routes.hpp"

namespace syntick::server {

inline constexpr uint32_t kTcpChecksumOffset = 16;

// Copies `size` bytes from the IP header onwards to the scratch.
SYNTICK_INLINE bool copy_packet(__sk_buff* packet, const Context& context, uint64_t size) {
  size = make_opaque(size);
  if (size > Scratch::kMaxPacketSize) return false;
  size = make_opaque(size);  // Linux 6.12 cannot follow the two checks once the compiler merges them
  return size != 0 && call_helper<BPF_FUNC_skb_load_bytes>(packet, context.scratch->link_header_size,
                                                           context.scratch->bytes, size) == 0;
}

// The copy's TCP header.
SYNTICK_INLINE uint8_t* get_tcp_header(Scratch& scratch) {
  return scratch.bytes + (scratch.segment.tcp_offset & (2 * kMaxIpHeaderSize - 1));
}

// Sets the segment's options from the copy. False if they are malformed.
SYNTICK_BPF_FUNCTION int parse_any_options() {
  Scratch& scratch = get_singleton(scratch_map);
  Segment& segment = scratch.segment;
  const uint32_t size = make_opaque<uint32_t>(segment.payload_offset - segment.tcp_offset - kTcpHeaderSize);
  return size <= kMaxTcpOptionsSize && parse_tcp_options(get_tcp_header(scratch) + kTcpHeaderSize, size,
                                                         segment.options) == ParseStatus::kOk;
}

SYNTICK_INLINE bool parse_options(Scratch& scratch) {
  Segment& segment = scratch.segment;
  const uint8_t* options = get_tcp_header(scratch) + kTcpHeaderSize;
  const uint32_t size = segment.payload_offset - segment.tcp_offset - kTcpHeaderSize;
  segment.options = {};
  if (size == 0) return true;
  if (size != 12 || load_be32(options) != kTimestampsWord) return parse_any_options();
  segment.options.has_timestamps = true;
  segment.options.timestamp_value = load_be32(options + 4);
  segment.options.timestamp_echo = load_be32(options + 8);
  return true;
}

// What a sender leaves in the checksum field for its device to finish.
SYNTICK_INLINE uint16_t get_partial_checksum(const Flow& flow, uint32_t tcp_size) {
  return ~finish_checksum(sum_pseudo_header(flow, tcp_size));
}

// For a packet whose effect precedes Linux's own check. True also where there is nothing to check: a
// fragment, an aggregate of checked segments, or a packet that has not left its sender's machine.
SYNTICK_BPF_FUNCTION int verify_checksums(__sk_buff* packet) {
  const Context context;
  Scratch& scratch = *context.scratch;
  const Segment& segment = scratch.segment;
  const uint64_t size = make_opaque<uint64_t>(segment.payload_offset + segment.payload_size);
  if (scratch.is_fragment || packet->gso_size != 0 || size > Scratch::kMaxPacketSize) return true;
  if (segment.payload_size != 0 && !copy_packet(packet, context, size)) return false;
  store_raw<uint32_t>(scratch.bytes + size, 0);

  constexpr uint64_t kChunkSize = 512;  // the helper's limit
  uint32_t sum = 0;
  for (uint64_t offset = 0; offset < Scratch::kMaxPacketSize; offset += kChunkSize) {
    const int64_t remaining_size = make_opaque<int64_t>((size + 3 - offset) & ~uint64_t{3});
    if (remaining_size <= 0) break;
    const uint64_t chunk_size = remaining_size < int64_t{kChunkSize} ? remaining_size : kChunkSize;
    sum = call_helper<BPF_FUNC_csum_diff>(nullptr, 0, scratch.bytes + offset, chunk_size, sum);
  }
  const uint64_t header_size = make_opaque<uint64_t>(segment.tcp_offset);
  if (header_size > kMaxIpHeaderSize) return false;
  const uint32_t header_sum = call_helper<BPF_FUNC_csum_diff>(nullptr, 0, scratch.bytes, header_size, 0);
  if (segment.flow.is_ipv4() && finish_checksum(header_sum) != 0) return false;
  const uint16_t partial_checksum = get_partial_checksum(segment.flow, size - header_size);
  return finish_checksum(uint64_t{sum} + uint32_t{~header_sum} + partial_checksum) == 0 ||
         load_raw<uint16_t>(get_tcp_header(scratch) + kTcpChecksumOffset) == partial_checksum;
}

// For a segment that is not copied yet. A bit error may have set its RST flag, for example.
SYNTICK_BPF_FUNCTION int copy_and_verify(__sk_buff* packet) {
  const Context context;
  return copy_packet(packet, context, context.scratch->segment.payload_offset) && verify_checksums(packet);
}

// For a copied segment without IP options or payload; false for any other. True if its sender has finished
// correct checksums, so that Linux has not marked the packet for a device to finish them. Calls no helper.
SYNTICK_INLINE bool has_finished_checksums(Scratch& scratch) {
  const Segment& segment = scratch.segment;
  const bool is_ipv4 = segment.flow.is_ipv4();
  if (segment.payload_size != 0 || segment.tcp_offset != (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) ||
      (is_ipv4 && finish_checksum(sum_bytes(scratch.bytes, kIpv4HeaderSize)) != 0)) {
    return false;
  }
  uint8_t* tcp = get_tcp_header(scratch);
  const uint64_t size = make_opaque<uint64_t>(segment.payload_offset - segment.tcp_offset) & 63;
  SYNTICK_UNROLL
  for (uint32_t offset = 0; offset < kMaxTcpOptionsSize; offset += 8)
    store_raw<uint64_t>(tcp + size + offset, 0);
  const uint16_t partial_checksum = get_partial_checksum(segment.flow, size);
  return finish_checksum(sum_bytes(tcp, kTcpHeaderSize + kMaxTcpOptionsSize) + partial_checksum) == 0 &&
         load_raw<uint16_t>(tcp + kTcpChecksumOffset) != partial_checksum;
}

// Replaces the packet, after its link-layer header, with the first `size` of the scratch's output bytes: an
// IP packet between the same addresses, in either direction.
SYNTICK_BPF_FUNCTION int store_output(__sk_buff* packet, uint64_t size, int is_outgoing) {
  const Context context;
  if (size > sizeof(Scratch::output_bytes) || make_opaque(size) == 0) return false;
  Scratch& scratch = *context.scratch;
  uint8_t* bytes = scratch.output_bytes;
  const uint32_t link_size = context.scratch->link_header_size;
  const uint32_t tcp_offset = scratch.segment.flow.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize;
  const uint32_t checksum_offset = tcp_offset + kTcpChecksumOffset;
  const uint16_t checksum = load_raw<uint16_t>(bytes + checksum_offset);
  const uint16_t partial_checksum = get_partial_checksum(scratch.segment.flow, size - tcp_offset);
  store_raw(bytes + checksum_offset, partial_checksum);

  // The packet cannot end before its old TCP header. A change of size also discards the device's sum of the
  // old contents, which would mislead this host's TCP, so padding forces one.
  uint32_t new_size = link_size + (size > scratch.segment.tcp_offset ? size : scratch.segment.tcp_offset);
  if (new_size == packet->len && !is_outgoing) new_size += 4;
  // The helper refuses an aggregate that a peer has forwarded over a veth. This host's IP then trims it.
  if (new_size != packet->len && call_helper<BPF_FUNC_skb_change_tail>(packet, new_size, uint64_t{0}) != 0 &&
      (is_outgoing || packet->gso_size == 0)) {
    return false;
  }
  // The second helper completes the checksum, unless Linux has marked the packet for a device to do so.
  return call_helper<BPF_FUNC_skb_store_bytes>(packet, link_size, bytes, size, uint64_t{0}) == 0 &&
         call_helper<BPF_FUNC_l4_csum_replace>(packet, link_size + checksum_offset, uint64_t{0},
                                               uint64_t{partial_checksum} + static_cast<uint16_t>(~checksum),
                                               uint64_t{0}) == 0;
}

// Writes the scratch's output segment, with no option but timestamps, to its output bytes. Its payload is
// empty or one zero byte. Returns their size.
SYNTICK_BPF_FUNCTION uint32_t serialize_output(uint32_t has_byte) {
  Scratch& scratch = get_singleton(scratch_map);
  Segment segment = scratch.output;
  segment.payload_size = has_byte != 0;
  __builtin_memset(scratch.output_bytes, 0, sizeof(scratch.output_bytes));
  if (!segment.options.has_timestamps) return write_segment(segment, {}, nullptr, scratch.output_bytes);
  segment.options = {.timestamp_value = segment.options.timestamp_value,
                     .timestamp_echo = segment.options.timestamp_echo,
                     .mss = 0,
                     .window_scale = 0,
                     .has_mss = false,
                     .has_window_scale = false,
                     .sack_permitted = false,
                     .has_timestamps = true};
  return write_segment(segment, nullptr, scratch.output_bytes);
}

// Gives the scratch's output segment to this host's TCP instead of the packet.
SYNTICK_INLINE bool substitute_output(__sk_buff* packet) {
  return store_output(packet, serialize_output(false), false);
}

SYNTICK_INLINE bool prepare_output(__sk_buff* packet, const Context& context, uint32_t size) {
  // The helper that routes the packet expects an Ethernet header, and replaces it.
  if (!store_output(packet, size, true) ||
      (context.scratch->link_header_size == 0 &&
       call_helper<BPF_FUNC_skb_change_head>(packet, kEthernetHeaderSize, uint64_t{0}) != 0)) {
    ++context.cpu_counts->send_failures;
    return false;
  }
  return true;
}

// Sends `size` output bytes instead of the packet.
SYNTICK_INLINE Verdict send_output(__sk_buff* packet, const Context& context, uint32_t size,
                                   const ReplyPath& path) {
  return prepare_output(packet, context, size) ? redirect_packet(path) : kDrop;
}

// As send_output(), for a packet that has passed has_finished_checksums().
SYNTICK_INLINE Verdict send_finished_output(__sk_buff* packet, const Context& context, uint32_t size,
                                            const ReplyPath& path) {
  const uint32_t frame_size = kEthernetHeaderSize + size;
  if (context.scratch->link_header_size != 0 &&
      (frame_size == packet->len ||
       call_helper<BPF_FUNC_skb_change_tail>(packet, frame_size, uint64_t{0}) == 0) &&
      call_helper<BPF_FUNC_skb_store_bytes>(packet, kEthernetHeaderSize, context.scratch->output_bytes,
                                            bpf::clamp_size<1, sizeof(Scratch::output_bytes)>(size),
                                            uint64_t{0}) == 0) {
    return redirect_packet(path);
  }
  return send_output(packet, context, size, path);
}

// Only Linux knows the mark or the device that will route a connection's packets. So where the client's route
// is in doubt, a reply has a second path: back to the neighbour that has delivered the client's packet. A
// challenge has a third: the scratch's `old_route`.
enum ReplyPaths : uint32_t { kFirstPath, kSecondPath, kOldSocketPath, kPathCount, kBothPaths };

// Sends `size` output bytes to the current packet's source, instead of that packet. Returns the
// verdict, which is kDrop if the client has no route.
SYNTICK_BPF_FUNCTION Verdict send_reply(__sk_buff* packet, uint32_t size, uint32_t paths) {
  const Context context;
  const RouteTable& table = get_singleton(route_table);
  const Flow& flow = context.scratch->segment.flow;
  const RouteEntry& route = find_route(table, flow.source, flow.is_ipv4());
  const ReplyPath path = select_reply_path(packet, *context.scratch, table, route);
  if (path.interface_index == 0 && paths == kBothPaths) return kDrop;
  if (!prepare_output(packet, context, size)) return kDrop;
  const NextHop& next_hop = route.next_hop;
  const bool is_in_doubt =
      next_hop.is_ambiguous || next_hop.is_multipath || next_hop.interface_index != packet->ifindex;
  const SocketRoute& old_route = context.scratch->old_route;
  if (paths == kOldSocketPath && old_route.interface_index != 0 &&
      (is_in_doubt || path.interface_index == 0) && !has_route_metadata(packet)) {
    packet->mark = old_route.mark;
    return redirect_packet({old_route.interface_index, {}});
  }
  if (path.interface_index == 0 || (is_in_doubt && paths != kFirstPath)) {
    uint8_t addresses[3 * kMacAddressSize] = {};
    call_helper<BPF_FUNC_skb_load_bytes>(packet, 0, addresses, 2 * kMacAddressSize);
    __builtin_memcpy(addresses + 2 * kMacAddressSize, addresses, kMacAddressSize);
    call_helper<BPF_FUNC_skb_store_bytes>(packet, 0, addresses + kMacAddressSize, 2 * kMacAddressSize,
                                          uint64_t{0});
    if (paths != kBothPaths) return call_helper<BPF_FUNC_redirect, Verdict>(packet->ifindex, uint64_t{0});
    call_helper<BPF_FUNC_clone_redirect>(packet, packet->ifindex, uint64_t{0});
  }
  return redirect_packet(path);
}

// Resets the client of the current packet. Returns the verdict of send_reply().
SYNTICK_BPF_FUNCTION Verdict send_reset(__sk_buff* packet) {
  Scratch& scratch = get_singleton(scratch_map);
  const Segment& segment = scratch.segment;
  scratch.output = {.flow = segment.flow.get_reverse(), .sequence = segment.acknowledgement, .flags = kRst};
  return send_reply(packet, serialize_output(false), kBothPaths);
}

}  // namespace syntick::server
