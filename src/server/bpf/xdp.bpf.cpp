// The XDP program of `syntick server --xdp` (docs/server-floods.md). It shares the tc program's maps, and
// during a flood takes that program's decisions on forged packets. Every other frame passes unchanged.
#include "sample/bpf.hpp"
#include "server/bpf/packet/scratch_lock.hpp"
#include "server/bpf/xdp/segments.hpp"
#include "server/bpf/xdp/syns.hpp"

namespace syntick::server {

SYNTICK_BPF_LICENSE;

namespace {

template <bool kIsIpv4>
SYNTICK_INLINE Outcome parse_packet(const Context& context, const uint8_t* packet, const uint8_t* end) {
  if (packet + kIpv6HeaderSize > end || packet[0] >> 4 != (kIsIpv4 ? 4 : 6)) return Outcome::kOtherTraffic;
  const ServiceSet& services = context.get_service_settings().services;
  Segment& segment = context.scratch->segment;
  const Outcome outcome = classify_headers(packet, end, services, segment);
  bpf::discard_loaded_values();
  context.scratch->service_index =
      services.find_service(segment.flow.destination, segment.flow.destination_port).index;
  return outcome;
}

}  // namespace

// Sets the scratch's segment and service index.
SYNTICK_BPF_FUNCTION Outcome parse_frame(xdp_md* frame, int is_ipv4) {
  const Context context;
  const uint8_t* packet = bpf::get_packet_pointer(frame->data) + kEthernetHeaderSize;
  const uint8_t* end = bpf::get_packet_pointer(frame->data_end);
  return is_ipv4 ? parse_packet<true>(context, packet, end) : parse_packet<false>(context, packet, end);
}

// Frames with a VLAN tag, or with headers outside their linear part, go to the tc program.
SYNTICK_INLINE int handle_frame(xdp_md* frame) {
  const FloodState& floods = get_singleton(flood_state);
  const uint64_t jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  const bool is_syn_flood = jiffies < floods.syn_flood_end;
  const bool is_segment_flood = jiffies < floods.segment_flood_end;
  if (!is_syn_flood && !is_segment_flood) return XDP_PASS;

  const uint8_t* data = bpf::get_packet_pointer(frame->data);
  const uint8_t* end = bpf::get_packet_pointer(frame->data_end);
  const uint8_t* packet = data + kEthernetHeaderSize;
  // Overlaps the cache miss on the frame's second line with that on its first.
  if (const volatile uint8_t* line = data + 64; line + 1 <= end) static_cast<void>(*line);
  const MacAddress own_address = floods.mac_addresses[get_interface_position()];
  if (packet + kIpv4HeaderSize + kTcpHeaderSize > end || own_address == MacAddress{} ||
      load_mac_address(data) != own_address)
    return XDP_PASS;
  const bool is_ipv4 = load_be16(packet - 2) == kEtherTypeIpv4;
  if (is_ipv4) {
    if (packet[0] == 0x45) {
      if ((packet[kIpv4HeaderSize + 13] & kSyn) != 0) return is_syn_flood ? handle_ipv4_syn(frame) : XDP_PASS;
      if (!is_segment_flood) return XDP_PASS;
    }
  } else if (load_be16(packet - 2) != kEtherTypeIpv6 || packet + kIpv6HeaderSize + kTcpHeaderSize > end) {
    return XDP_PASS;
  } else if (packet[6] == kProtocolTcp) {
    if ((packet[kIpv6HeaderSize + 13] & kSyn) != 0) return is_syn_flood ? handle_ipv6_syn(frame) : XDP_PASS;
    if (!is_segment_flood) return XDP_PASS;
  }
  const Outcome outcome = parse_frame(frame, is_ipv4);
  if (outcome == Outcome::kSynAnswered && is_syn_flood) return handle_parsed_syn(frame);
  return outcome == Outcome::kSegment && is_segment_flood ? handle_parsed_segment(frame) : XDP_PASS;
}

SYNTICK_BPF_SECTION("xdp.frags") int syntick_server(xdp_md* frame) {
  return with_scratch_lock(
      [frame]() __attribute__((always_inline)) {
        // Before a reply overwrites the frame.
        const int sample_position = bpf::is_random_sample_due() ? bpf::write_xdp_sample(frame) : -1;
        int action = handle_frame(frame);
        if (action == kSynDeferred) action = answer_deferred_syn(frame);
        if (sample_position >= 0 && action == XDP_PASS) bpf::discard_sample(sample_position);
        return action;
      },
      []() __attribute__((always_inline)) { return XDP_PASS; });
}

}  // namespace syntick::server
