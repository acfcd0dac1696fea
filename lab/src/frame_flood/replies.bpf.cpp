// Checks, counts and drops every TCP frame that comes back to a frame flood.
#include "../flood/derived_sequence.hpp"
#include "bpf/helpers.hpp"
#include "packet/ethernet.hpp"
#include "packet/lanes.hpp"
#include "packet/parse.hpp"
#include "packet/service_set.hpp"
#include "replies_abi.hpp"

namespace syntick::lab {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint64_t, kReplyKindCount> counts{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_HASH, ReplySample, uint8_t, 1024> samples{};
SYNTICK_BPF_SECTION(".rodata.services") const volatile uint32_t kServiceWords[sizeof(ServiceSet) / 4]{};

namespace {

constexpr uint64_t kSampleInterval = 1024;

SYNTICK_INLINE bool has_valid_syn_ack_checksums(const uint8_t* packet, const uint8_t* end,
                                                const Segment& segment) {
  const bool is_ipv4 = segment.flow.is_ipv4();
  const uint8_t* tcp = packet + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  if (packet + kIpv4HeaderSize > end || (is_ipv4 && finish_checksum(sum_bytes(packet, kIpv4HeaderSize)) != 0))
    return false;
  const uint32_t tcp_size = segment.payload_offset - segment.tcp_offset;
  uint64_t sum = sum_pseudo_header(segment.flow, tcp_size);
  SYNTICK_UNROLL
  for (uint32_t offset = 0; offset < kTcpHeaderSize + kMaxTcpOptionsSize; offset += 4) {
    if (offset >= tcp_size || tcp + offset + 4 > end) break;
    sum += load_raw<uint32_t>(tcp + offset);
  }
  return finish_checksum(sum) == 0;
}

SYNTICK_INLINE ReplyKind classify_reply(const uint8_t* packet, const uint8_t* end, const Segment& segment) {
  if ((segment.flags & (kSyn | kAck | kRst | kFin)) == (kSyn | kAck)) {
    const bool is_correct = segment.acknowledgement == derive_sequence(segment.flow.get_reverse()) + 1 &&
                            segment.payload_size == 0 && has_valid_syn_ack_checksums(packet, end, segment);
    return is_correct ? ReplyKind::kSynAck : ReplyKind::kWrong;
  }
  if (bpf::read_constant<ServiceSet>(kServiceWords).contains_address(segment.flow.destination))
    return ReplyKind::kReturned;
  return (segment.flags & kRst) != 0 ? ReplyKind::kReset : ReplyKind::kWrong;
}

SYNTICK_INLINE void store_sample(const uint8_t* packet, const uint8_t* end) {
  ReplySample sample{};
  SYNTICK_UNROLL
  for (uint32_t index = 0; index < sizeof(sample) / 4; ++index) {
    if (packet + 4 * index + 4 > end) break;
    sample.words[index] = load_raw<uint32_t>(packet + 4 * index);
  }
  bpf::update_value(samples, sample, 0);
}

}  // namespace

SYNTICK_BPF_SECTION("xdp") int check_reply(xdp_md* context) {
  const uint8_t* frame = bpf::get_packet_pointer(context->data);
  const uint8_t* end = bpf::get_packet_pointer(context->data_end);
  const uint32_t ip_offset = find_ip_header(frame, end);
  const uint8_t* packet = frame + ip_offset;
  IpHeader header;
  if (ip_offset == 0 || parse_ip_header(packet, end, header) != ParseStatus::kOk ||
      header.protocol != kProtocolTcp)
    return XDP_PASS;

  Segment segment;
  const bool is_parsed =
      parse_tcp_header(packet + header.header_size, end, header, segment) == ParseStatus::kOk;
  const ReplyKind kind = is_parsed ? classify_reply(packet, end, segment) : ReplyKind::kWrong;
  uint64_t* count = bpf::find_value(counts, static_cast<uint32_t>(kind));
  if (count != nullptr && (*count)++ % kSampleInterval == 0 && kind == ReplyKind::kSynAck)
    store_sample(packet, end);
  return XDP_DROP;
}

}  // namespace syntick::lab
