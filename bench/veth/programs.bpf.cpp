// The XDP programs of the veth benchmark: the relays of SYNs and of replies, and two baselines.
#include "bpf/helpers.hpp"
#include "cookie/cookie.hpp"
#include "packet/ethernet.hpp"
#include "packet/lanes.hpp"
#include "packet/write.hpp"

namespace syntick::bpf {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_SECTION(".bss") uint64_t reply_count = 0;

namespace {

constexpr uint32_t kLinkInterfaceIndex = 100;  // LINK_INTERFACE_INDEX in testbed.py
constexpr uint32_t kCheckerCount = 3;          // CHECKER_COUNT in testbed.py
constexpr uint32_t kRepliesPerTurn = 16;       // the kernel's batch size for redirected frames
constexpr uint32_t kSlowHashCount = 20;
constexpr uint32_t kPlayerNetwork = 0xc612;  // the first 16 bits of FIRST_ADDRESS in players.py
constexpr uint32_t kReplyTcpSize = kTcpHeaderSize + 4;

// Spreads the replies over the checkers without reading them, so its cost is equal for all responders.
SYNTICK_INLINE int distribute_reply() {
  const uint32_t checker_index = reply_count++ / kRepliesPerTurn % kCheckerCount;
  return static_cast<int>(
      call_helper<BPF_FUNC_redirect>(kLinkInterfaceIndex + 1 + checker_index, uint64_t{0}));
}

// Passes the players' SYN-ACKs to their packet socket. Their completions would count as sessions' packets.
SYNTICK_INLINE int route_reply(const xdp_md* context) {
  const uint8_t* ip = get_packet_pointer(context->data) + kEthernetHeaderSize;
  if (ip + kIpv4HeaderSize > get_packet_pointer(context->data_end) || ip[0] != 0x45)
    return distribute_reply();
  if (load_be16(ip + 12) == kPlayerNetwork) return XDP_DROP;
  return load_be16(ip + 16) == kPlayerNetwork ? XDP_PASS : distribute_reply();
}

// Does as little as a cookie responder can: it checks no checksum, address or port, expects no VLAN tag,
// reads only the MSS option, negotiates nothing else, counts nothing, and leaves the frame's size unchanged.
template <bool kIsIpv4>
SYNTICK_INLINE xdp_action answer_with_kernel_cookie(uint8_t* frame, const uint8_t* end) {
  constexpr uint32_t kAddressSize = kIsIpv4 ? 4 : 16;
  constexpr auto kHelper =
      kIsIpv4 ? BPF_FUNC_tcp_raw_gen_syncookie_ipv4 : BPF_FUNC_tcp_raw_gen_syncookie_ipv6;
  uint8_t* ip = frame + kEthernetHeaderSize;
  uint8_t* tcp = ip + (kIsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  uint8_t* addresses = tcp - 2 * kAddressSize;
  if (tcp + kReplyTcpSize > end || ip[kIsIpv4 ? 9 : 6] != kProtocolTcp || (tcp[13] & (kSyn | kAck)) != kSyn)
    return XDP_PASS;
  tcp[12] = kReplyTcpSize << 2;
  const long cookie = call_helper<kHelper>(ip, tcp, kReplyTcpSize);
  if (cookie < 0) return XDP_DROP;

  swap_mac_addresses(frame);
  for (uint32_t offset = 0; offset < kAddressSize; offset += 4) {
    const auto source = load_raw<uint32_t>(addresses + offset);
    store_raw(addresses + offset, load_raw<uint32_t>(addresses + kAddressSize + offset));
    store_raw(addresses + kAddressSize + offset, source);
  }
  store_be16(ip + (kIsIpv4 ? 2 : 4), kReplyTcpSize + (kIsIpv4 ? kIpv4HeaderSize : 0));
  if constexpr (kIsIpv4) {
    store_be16(ip + 10, 0);
    store_raw(ip + 10, finish_checksum(sum_bytes(ip, kIpv4HeaderSize)));
  }
  const auto ports = load_raw<uint32_t>(tcp);
  store_raw(tcp, ports << 16 | ports >> 16);
  store_be32(tcp + 8, load_be32(tcp + 4) + 1);
  store_be32(tcp + 4, static_cast<uint32_t>(cookie));
  store_be32(tcp + 12, kReplyTcpSize << 26 | (kSyn | kAck) << 16 | 65535);
  store_be32(tcp + 16, 0);
  store_be32(tcp + 20, kMssWord | 1440);
  const uint64_t sum =
      ((kReplyTcpSize + kProtocolTcp) << 8) + sum_bytes(addresses, 2 * kAddressSize + kReplyTcpSize);
  store_raw(tcp + 16, finish_checksum(sum));
  return XDP_TX;
}

}  // namespace

// Turns the generator's socket buffers into XDP frames on its own cores, as a NIC would deliver them.
SYNTICK_BPF_SECTION("xdp") int relay([[maybe_unused]] xdp_md* context) {
  return static_cast<int>(call_helper<BPF_FUNC_redirect>(kLinkInterfaceIndex, uint64_t{0}));
}

SYNTICK_BPF_SECTION("xdp") int distributor([[maybe_unused]] xdp_md* context) { return distribute_reply(); }

SYNTICK_BPF_SECTION("xdp") int player_distributor(xdp_md* context) { return route_reply(context); }

SYNTICK_BPF_SECTION("xdp") int slow_distributor(xdp_md* context) {
  SipKey key{reply_count, 0};
#pragma nounroll
  for (uint32_t index = 0; index < kSlowHashCount; ++index)
    key.low = make_opaque(hash_identity(key, SynIdentity<uint32_t, true>{}));
  return route_reply(context);
}

// The upper bound for any responder.
SYNTICK_BPF_SECTION("xdp") int reflector(xdp_md* context) {
  uint8_t* frame = get_packet_pointer(context->data);
  if (frame + kEthernetHeaderSize > get_packet_pointer(context->data_end)) return XDP_DROP;
  swap_mac_addresses(frame);
  return XDP_TX;
}

SYNTICK_BPF_SECTION("xdp") int kernel_helper(xdp_md* context) {
  uint8_t* frame = get_packet_pointer(context->data);
  const uint8_t* end = get_packet_pointer(context->data_end);
  if (frame + kEthernetHeaderSize > end) return XDP_DROP;
  const uint16_t type = load_be16(frame + 2 * kMacAddressSize);
  if (type == kEtherTypeIpv4) return answer_with_kernel_cookie<true>(frame, end);
  return type == kEtherTypeIpv6 ? answer_with_kernel_cookie<false>(frame, end) : XDP_PASS;
}

}  // namespace syntick::bpf
