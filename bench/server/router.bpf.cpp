// The router of routed_testbed.py. Each frame is forwarded once, dropped, or passed to Linux.
#include "bpf/helpers.hpp"
#include "packet/ethernet.hpp"
#include "packet/parse.hpp"

namespace syntick::bpf {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_SECTION(".bss") uint64_t flood_reply_count = 0;

namespace {

// As in routed_testbed.py.
constexpr uint32_t kServerPortIndex = 100, kClientPortIndex = 101, kCheckerPortIndex = 102;
constexpr uint32_t kSampleInterval = 32;
constexpr MacAddress kGatewayAddress{0xfe00'0000'0002}, kClientAddress{0x0200'0000'0002};
constexpr uint32_t kSampleSize = 16;  // the kernel's batch size for redirected frames

}  // namespace

SYNTICK_BPF_SECTION("xdp") long forward_inbound([[maybe_unused]] xdp_md* context) {
  return call_helper<BPF_FUNC_redirect>(kServerPortIndex, uint64_t{0});
}

SYNTICK_BPF_SECTION("xdp") long forward_reply(xdp_md* context) {
  uint8_t* frame = get_packet_pointer(context->data);
  const uint8_t* packet = frame + kEthernetHeaderSize;
  if (packet + kIpv6HeaderSize > get_packet_pointer(context->data_end) ||
      load_mac_address(frame) != kGatewayAddress)
    return XDP_DROP;
  const bool is_ipv4 = load_be16(packet - 2) == kEtherTypeIpv4;
  if (is_ipv4 ? packet[16] == 198 : packet[28] == 0x40) {  // CLIENT_PREFIXES
    store_mac_address(frame, kClientAddress);
    return call_helper<BPF_FUNC_redirect>(kClientPortIndex, uint64_t{0});
  }
  if (flood_reply_count++ / kSampleSize % kSampleInterval != 0) return XDP_DROP;
  return call_helper<BPF_FUNC_redirect>(kCheckerPortIndex, uint64_t{0});
}

}  // namespace syntick::bpf
