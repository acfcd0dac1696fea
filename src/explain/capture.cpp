#include "explain/capture.hpp"

#include <fmt/core.h>
#include <netinet/in.h>
#include <pcap/pcap.h>

#include <algorithm>
#include <vector>

#include "base/errors.hpp"
#include "explain/capture_file.hpp"
#include "packet/ethernet.hpp"
#include "responder/lanes/kernels.hpp"
#include "tunnel/framing.hpp"

namespace syntick {
namespace {

constexpr uint32_t kMaxFrameSize = 1024 * 1024;
constexpr uint32_t kUdpHeaderSize = 8;
constexpr uint32_t kMinAggregateSize = 576;
constexpr uint32_t kIpChecksumOffset = 10;
constexpr uint32_t kTcpChecksumOffset = 16;
constexpr int kLinkTypeRaw = 101;  // DLT_RAW as a file spells it

// The offset of the IP header, if the frame has one.
std::optional<uint32_t> find_ip_offset(int link_type, const std::vector<uint8_t>& frame) {
  const auto find_after_ether_type = [&frame](uint32_t skipped_size) -> std::optional<uint32_t> {
    const uint32_t offset = find_ip_header(frame.data() + skipped_size, frame.data() + frame.size());
    return offset == 0 ? std::nullopt : std::optional(skipped_size + offset);
  };
  switch (link_type) {
    case DLT_EN10MB:
      return find_after_ether_type(0);
    case DLT_LINUX_SLL:  // ends like an Ethernet header, and is two bytes longer
      return find_after_ether_type(2);
    case DLT_LINUX_SLL2: {
      const uint16_t type = load_be16(frame.data());
      return type == kEtherTypeIpv4 || type == kEtherTypeIpv6 ? std::optional(20U) : std::nullopt;
    }
    case DLT_NULL:
    case DLT_LOOP:
      return 4;
    case kLinkTypeRaw:
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6:
      return 0;
    default:
      throw InputError(
          fmt::format("link type {} is not supported; capture Ethernet, Linux cooked or raw IP frames",
                      pcap_datalink_val_to_description_or_dlt(link_type)));
  }
}

// The packets inside a tunnel datagram, or `packet` itself if it is not one.
std::vector<PacketView> unwrap_packet(PacketView packet, uint16_t port) {
  IpHeader header;
  if (parse_ip_header(packet.data, packet.data + packet.size, header) != ParseStatus::kOk ||
      header.protocol != IPPROTO_UDP || header.is_fragment) {
    return {packet};
  }
  const uint8_t* udp = packet.data + header.header_size;
  const uint32_t payload_offset = header.header_size + kUdpHeaderSize;
  const uint32_t size = std::min(header.total_size, packet.size);
  if (size < payload_offset || (load_be16(udp) != port && load_be16(udp + 2) != port)) return {packet};
  std::vector<PacketView> packets(size / kIpv4HeaderSize);
  packets.resize(split_datagram(packet.data + payload_offset, packet.data + size, packets.data()) -
                 packets.data());
  return packets;
}

// True also for a malformed header, whose verdict does not depend on the omitted bytes.
bool contains_all_headers(const uint8_t* data, uint32_t captured_size) {
  IpHeader header;
  const ParseStatus status = parse_ip_header(data, data + captured_size, header);
  if (status != ParseStatus::kOk) return status != ParseStatus::kTruncated;
  if (header.protocol != kProtocolTcp || header.fragment_offset != 0) return true;
  Segment segment;
  return parse_tcp_header(data + header.header_size, data + captured_size, header, segment) !=
             ParseStatus::kTruncated &&
         segment.payload_offset <= captured_size;
}

// An aggregate of segments has the IP length 0 before segmentation offload, and above 64 KiB (BIG TCP).
// Writes the length that `packet` has, up to the largest possible, and returns true for such an aggregate.
bool restore_ip_length(std::span<uint8_t> packet) {
  if (packet.size() <= kMinAggregateSize) return false;
  const bool is_ipv4 = packet[0] >> 4 == 4;
  uint8_t* const field = packet.data() + (is_ipv4 ? 2 : 4);
  if (load_be16(field) != 0) return false;
  const auto size = static_cast<uint32_t>(std::min<size_t>(packet.size(), UINT16_MAX));
  store_be16(field, static_cast<uint16_t>(is_ipv4 ? size : size - kIpv6HeaderSize));
  Segment segment;
  if (parse_segment({packet.data(), size}, segment) == ParseStatus::kOk && (segment.flags & kSyn) == 0)
    return true;
  store_be16(field, 0);
  return false;
}

// Replaces the checksums that say nothing about the packets on the wire. With checksum offload, Linux
// captures the sum of the pseudo-header alone, and Windows an IP checksum of 0. An aggregate may have its
// first segment's.
void restore_checksums(std::span<uint8_t> packet, uint32_t captured_size, bool has_restored_length) {
  Segment segment;
  const ParseStatus status = parse_segment({packet.data(), static_cast<uint32_t>(packet.size())}, segment);
  if (status != ParseStatus::kOk && status != ParseStatus::kBadOptions) return;
  uint8_t* const ip_checksum = &packet[kIpChecksumOffset];
  const bool has_stale_ip_checksum =
      segment.flow.is_ipv4() && (has_restored_length || load_be16(ip_checksum) == 0);
  if (has_stale_ip_checksum) {
    store_be16(ip_checksum, 0);
    store_raw(ip_checksum, finish_checksum(sum_bytes(packet.data(), segment.tcp_offset)));
  }
  uint8_t* const tcp = &packet[segment.tcp_offset];
  const uint32_t tcp_size = segment.payload_offset - segment.tcp_offset + segment.payload_size;
  const uint64_t pseudo_header_sum = sum_pseudo_header(segment.flow, tcp_size);
  const bool is_offloaded = load_raw<uint16_t>(tcp + kTcpChecksumOffset) ==
                            static_cast<uint16_t>(~finish_checksum(pseudo_header_sum));
  const bool is_aggregate = has_restored_length || segment.payload_size > kMaxFleetMss;
  if (!is_offloaded && !is_aggregate && !has_stale_ip_checksum &&
      segment.tcp_offset + tcp_size <= captured_size)
    return;
  store_raw<uint16_t>(tcp + kTcpChecksumOffset, 0);
  store_raw(tcp + kTcpChecksumOffset, finish_checksum(pseudo_header_sum + sum_bytes(tcp, tcp_size)));
}

// `buffer` receives a padded copy of the frame, into which the results point.
std::vector<CapturedPacket> extract_packets(uint64_t frame_number, const CapturedFrame& frame,
                                            std::optional<uint16_t> tunnel_port,
                                            std::vector<uint8_t>& buffer) {
  const auto captured_size = static_cast<uint32_t>(frame.bytes.size());
  const uint32_t frame_size = std::max(captured_size, std::min(frame.original_size, kMaxFrameSize));
  buffer.assign(frame.bytes.begin(), frame.bytes.end());
  buffer.resize(frame_size + kMaxLinkHeaderSize + kPacketReadSize);
  const uint32_t ip_offset =
      std::min(find_ip_offset(frame.link_type, buffer).value_or(frame_size), frame_size);
  const PacketView outer = {&buffer[ip_offset], frame_size - ip_offset};

  std::vector<CapturedPacket> packets;
  for (const PacketView packet : tunnel_port ? unwrap_packet(outer, *tunnel_port) : std::vector{outer}) {
    const auto offset = static_cast<uint32_t>(packet.data - buffer.data());
    const uint32_t packet_captured_size = captured_size - std::min(offset, captured_size);
    const std::span bytes = std::span(buffer).subspan(offset, packet.size);
    const bool has_restored_length = restore_ip_length(bytes);
    restore_checksums(bytes, packet_captured_size, has_restored_length);
    packets.push_back(
        {frame_number, frame.unix_time_us, packet,
         packet_captured_size >= packet.size || contains_all_headers(packet.data, packet_captured_size)});
  }
  return packets;
}

}  // namespace

void read_capture(const std::string& path, std::optional<uint16_t> tunnel_port,
                  const std::function<void(const CapturedPacket&)>& visit_packet) {
  const std::unique_ptr<CaptureFile> file = open_capture_file(path);
  std::vector<uint8_t> buffer;
  uint64_t frame_number = 1;
  try {
    for (; const std::optional<CapturedFrame> frame = file->read_frame(); ++frame_number) {
      std::ranges::for_each(extract_packets(frame_number, *frame, tunnel_port, buffer),
                            std::cref(visit_packet));
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: frame {}: {}", path, frame_number, error.what()));
  }
}

}  // namespace syntick
