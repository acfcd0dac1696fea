#include "explain/capture.hpp"

#include <fmt/core.h>
#include <netinet/in.h>
#include <pcap/pcap.h>

#include <memory>
#include <vector>

#include "base/errors.hpp"
#include "io/framing.hpp"
#include "lanes/kernels.hpp"
#include "packet/ethernet.hpp"

namespace syntick {
namespace {

constexpr uint32_t kMaxFrameSize = 256 * 1024;
constexpr uint32_t kUdpHeaderSize = 8;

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

}  // namespace

void read_capture(const std::string& path, std::optional<uint16_t> tunnel_port,
                  const std::function<void(const CapturedPacket&)>& visit_packet) {
  char error[PCAP_ERRBUF_SIZE];
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> capture(pcap_open_offline(path.c_str(), error),
                                                               pcap_close);
  if (!capture) throw InputError(fmt::format("cannot read {} as a pcap or pcapng file: {}", path, error));

  std::vector<uint8_t> frame;
  for (uint64_t frame_number = 1;; ++frame_number) {
    pcap_pkthdr* header = nullptr;
    const uint8_t* data = nullptr;
    const int status = pcap_next_ex(capture.get(), &header, &data);
    if (status == PCAP_ERROR_BREAK) return;
    if (status != 1)
      throw InputError(fmt::format("{}: frame {}: {}", path, frame_number, pcap_geterr(capture.get())));

    const uint32_t frame_size = std::max(header->caplen, std::min(header->len, kMaxFrameSize));
    frame.assign(data, data + header->caplen);
    frame.resize(frame_size + kMaxLinkHeaderSize + kPacketReadSize);
    const std::optional<uint32_t> offset = find_ip_offset(pcap_datalink(capture.get()), frame);
    CapturedPacket captured = {
        .frame_number = frame_number,
        .unix_time_us = int64_t{static_cast<uint32_t>(header->ts.tv_sec)} * 1'000'000 + header->ts.tv_usec,
        .packet = {frame.data(), 0},
        .is_partial = header->caplen < frame_size};
    if (offset && *offset < frame_size) captured.packet = {frame.data() + *offset, frame_size - *offset};

    for (const PacketView packet :
         tunnel_port ? unwrap_packet(captured.packet, *tunnel_port) : std::vector{captured.packet}) {
      captured.packet = packet;
      visit_packet(captured);
    }
  }
}

}  // namespace syntick
