// Classifies a frame by its link, IP and fixed TCP headers, wherever the driver has put them.
#pragma once

#include "filter/bpf/device_address.hpp"
#include "filter/bpf/state.hpp"
#include "packet/write.hpp"
#include "responder/classify.hpp"
#include "xdp/bpf/frame.hpp"

namespace syntick::bpf {

struct Classification {
  Segment segment;  // `flags` is 0 unless the fixed TCP header was read
  ServiceMatch service;
  Outcome outcome;
  uint8_t ip_offset;

  SYNTICK_INLINE uint32_t get_end_offset() const {
    return ip_offset + segment.payload_offset + segment.payload_size;
  }
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, Classification, 1> classifications{};

struct HeaderCopy {
  static constexpr uint32_t kUsualSize =
      kMaxLinkHeaderSize + kMaxIpHeaderSize + kTcpHeaderSize + kMaxTcpOptionsSize;
  static constexpr uint32_t kMaxSize = kUsualSize - kMaxIpHeaderSize + kMaxHeaderChainSize;

  uint8_t bytes[12288];  // the verifier assumes the longest IPv6 extension headers
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, HeaderCopy, 1> header_copies{};

enum class Recipient : uint8_t {
  kHost,
  kService,         // the Classification is complete
  kHostIfShort,     // the headers end early; unless they continue in a fragment, as kHost
  kServiceIfShort,  // likewise, as kService
};

// Validation is only counted, so timestamps are read only in the layout of RFC 7323, appendix A.
SYNTICK_INLINE void read_timestamp_echo(const uint8_t* packet, const uint8_t* end, Segment& segment) {
  const uint32_t options_offset = (make_opaque(uint32_t{segment.tcp_offset}) & 0x3ff) + kTcpHeaderSize;
  const uint8_t* options = packet + options_offset;
  segment.options.has_timestamps = options_offset + 12 <= segment.payload_offset && options + 12 <= end &&
                                   load_be32(options) == kTimestampsWord;
  if (options + 12 <= end) segment.options.timestamp_echo = load_be32(options + 8);
}

// One instance per EtherType lets the compiler drop the other family's code.
template <bool kIsIpv4>
SYNTICK_INLINE Recipient classify_ip_packet(const uint8_t* packet, const uint8_t* end,
                                            Classification& result) {
  if (packet + (kIsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize) > end) return Recipient::kHostIfShort;
  if (packet[0] >> 4 != (kIsIpv4 ? 4 : 6)) return Recipient::kHost;
  const ServiceSet& services = get_services();
  Segment& segment = result.segment;
  segment.flags = 0;
  const Outcome outcome = classify_headers(packet, end, services, segment);
  result.outcome = outcome;
  discard_loaded_values();
  const ServiceMatch service =
      services.find_service(kIsIpv4 ? Address::load_ipv4(packet + 16) : Address::load_ipv6(packet + 24),
                            segment.flow.destination_port);
  if (!service.has_address) return Recipient::kHost;
  result.service = service;
  if (outcome == Outcome::kSegment) read_timestamp_echo(packet, end, segment);
  return outcome == Outcome::kTruncated || outcome == Outcome::kBadFragment ? Recipient::kServiceIfShort
                                                                            : Recipient::kService;
}

// The offset of the IP header, or 0 for a frame that is short or addressed to another station. A switch
// floods frames for unknown stations; returning one would teach it a wrong port.
SYNTICK_INLINE uint32_t find_own_packet(const uint8_t* frame, const uint8_t* end, const XdpCpuState& cpu) {
  const uint32_t ip_offset = get_link_header_size(frame, end);
  return ip_offset != 0 && load_mac_address(frame) == cpu.mac_address ? ip_offset : 0;
}

SYNTICK_INLINE Recipient classify_packet_at(const uint8_t* frame, uint32_t ip_offset, const uint8_t* end,
                                            Classification& result) {
  if (ip_offset == 0)
    return frame + kMaxLinkHeaderSize + 1 > end ? Recipient::kHostIfShort : Recipient::kHost;
  result.ip_offset = ip_offset;
  const uint8_t* packet = frame + ip_offset;
  const uint16_t type = load_be16(packet - 2);
  if (type == kEtherTypeIpv4) return classify_ip_packet<true>(packet, end, result);
  return type == kEtherTypeIpv6 ? classify_ip_packet<false>(packet, end, result) : Recipient::kHost;
}

// Classifies a copy of the frame's first `max_size` bytes. Returns a Recipient.
SYNTICK_BPF_FUNCTION int classify_header_copy(xdp_md* context, uint32_t max_size) {
  const XdpCpuState* cpu = find_cpu_state();
  Classification* result = find_value(classifications, 0U);
  HeaderCopy* copy = find_value(header_copies, 0U);
  const auto frame_size = call_helper<BPF_FUNC_xdp_get_buff_len, uint32_t>(context);
  const uint64_t size = clamp_size<1, HeaderCopy::kMaxSize>(frame_size < max_size ? frame_size : max_size);
  if (cpu == nullptr || result == nullptr || copy == nullptr ||
      call_helper<BPF_FUNC_xdp_load_bytes>(context, 0, copy->bytes, size) != 0) {
    return static_cast<int>(Recipient::kHost);
  }
  const uint8_t* end = copy->bytes + size;
  return static_cast<int>(
      classify_packet_at(copy->bytes, find_own_packet(copy->bytes, end, *cpu), end, *result));
}

// Returns whether the frame is for a service's address.
SYNTICK_INLINE bool classify_frame(xdp_md* context, const XdpCpuState& cpu, Classification& result) {
  if (find_own_packet(Frame(context).get_pointer(0), Frame(context).get_end(), cpu) == 0) [[unlikely]]
    update_mac_address(context);
  const uint8_t* data = Frame(context).get_pointer(0);
  const uint8_t* end = Frame(context).get_end();
  Recipient recipient = classify_packet_at(data, find_own_packet(data, end, cpu), end, result);
  if (recipient == Recipient::kHost || recipient == Recipient::kService) [[likely]]
    return recipient == Recipient::kService;
  recipient = static_cast<Recipient>(classify_header_copy(context, HeaderCopy::kUsualSize));
  if (recipient == Recipient::kServiceIfShort)
    recipient = static_cast<Recipient>(classify_header_copy(context, HeaderCopy::kMaxSize));
  return recipient == Recipient::kService || recipient == Recipient::kServiceIfShort;
}

}  // namespace syntick::bpf
