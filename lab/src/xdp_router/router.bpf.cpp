// Forwards TCP by the kernel's own routing tables, without its stack. Each frame leaves once or goes to
// Linux.
#include "bpf/helpers.hpp"
#include "packet/ethernet.hpp"
#include "packet/parse.hpp"

namespace syntick::lab {

SYNTICK_BPF_LICENSE;

namespace {

constexpr uint8_t kIpv4Family = 2;
constexpr uint8_t kIpv6Family = 10;
// A neighbour that takes XDP frames has this prefix in its MAC address, and then the index of its port.
constexpr uint32_t kPortMacPrefix = 0x02000058;  // PORT_MAC_PREFIX in xdp_router.py
constexpr uint32_t kFilterTable = 100;
constexpr uint32_t kLookupTableFlag = 1 << 3;  // BPF_FIB_LOOKUP_TBID; the table's id overlays the VLAN fields

// The policy of router-rules, which would take a tenth of the CPU time if Linux evaluated them.
SYNTICK_INLINE bool find_route(xdp_md* context, bpf_fib_lookup& route, bool is_diverted) {
  if (is_diverted) {
    store_raw(reinterpret_cast<uint8_t*>(&route.h_vlan_proto), kFilterTable);
    const long result = bpf::call_helper<BPF_FUNC_fib_lookup>(context, &route, sizeof(route),
                                                              BPF_FIB_LOOKUP_DIRECT | kLookupTableFlag);
    if (result != BPF_FIB_LKUP_RET_NOT_FWDED) return result == BPF_FIB_LKUP_RET_SUCCESS;
  }
  return bpf::call_helper<BPF_FUNC_fib_lookup>(context, &route, sizeof(route), BPF_FIB_LOOKUP_DIRECT) ==
         BPF_FIB_LKUP_RET_SUCCESS;
}

template <bool kIsIpv4>
SYNTICK_INLINE long forward_frame(xdp_md* context, uint8_t* frame, const uint8_t* end, bool is_diverted) {
  uint8_t* packet = frame + kEthernetHeaderSize;
  const uint8_t* tcp = packet + (kIsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  if (tcp + 4 > end) return XDP_PASS;
  uint8_t& ttl = packet[kIsIpv4 ? 8 : 7];
  if (packet[kIsIpv4 ? 9 : 6] != kProtocolTcp || ttl <= 1) return XDP_PASS;
  // Fragments, and packets with IP options.
  if (kIsIpv4 && (packet[0] != 0x45 || (load_be16(packet + 6) & 0x3fff) != 0)) return XDP_PASS;

  bpf_fib_lookup route{};
  route.family = kIsIpv4 ? kIpv4Family : kIpv6Family;
  route.l4_protocol = kProtocolTcp;
  route.sport = load_raw<uint16_t>(tcp);
  route.dport = load_raw<uint16_t>(tcp + 2);
  route.ifindex = context->ingress_ifindex;
  constexpr uint32_t kWordCount = kIsIpv4 ? 1 : 4;
  for (uint32_t index = 0; index < kWordCount; ++index) {
    route.ipv6_src[index] = load_raw<uint32_t>(tcp - 8 * kWordCount + 4 * index);
    route.ipv6_dst[index] = load_raw<uint32_t>(tcp - 4 * kWordCount + 4 * index);
  }
  if (!find_route(context, route, is_diverted) || load_be16(route.dmac) != kPortMacPrefix >> 16 ||
      load_be16(route.dmac + 2) != (kPortMacPrefix & 0xffff)) {
    return XDP_PASS;
  }

  if constexpr (kIsIpv4) {
    const uint32_t checksum = load_be16(packet + 10) + 0x100U;  // RFC 1141
    store_be16(packet + 10, static_cast<uint16_t>(checksum + (checksum >= 0xffff ? 1 : 0)));
  }
  --ttl;
  // The verifier requires aligned loads from the stack.
  for (uint32_t offset = 0; offset < kMacAddressSize; offset += 2) {
    store_raw(frame + offset, load_raw<uint16_t>(route.dmac + offset));
    store_raw(frame + kMacAddressSize + offset, load_raw<uint16_t>(route.smac + offset));
  }
  return bpf::call_helper<BPF_FUNC_redirect>(uint32_t{load_be16(route.dmac + 4)}, uint64_t{0});
}

SYNTICK_INLINE long route_frame(xdp_md* context, bool is_diverted) {
  uint8_t* frame = bpf::get_packet_pointer(context->data);
  const uint8_t* end = bpf::get_packet_pointer(context->data_end);
  if (frame + kEthernetHeaderSize > end) return XDP_PASS;
  const uint16_t type = load_be16(frame + 2 * kMacAddressSize);
  if (type == kEtherTypeIpv4) return forward_frame<true>(context, frame, end, is_diverted);
  return type == kEtherTypeIpv6 ? forward_frame<false>(context, frame, end, is_diverted) : long{XDP_PASS};
}

}  // namespace

SYNTICK_BPF_SECTION("xdp") long route_inbound(xdp_md* context) { return route_frame(context, true); }
SYNTICK_BPF_SECTION("xdp") long route_filtered(xdp_md* context) { return route_frame(context, false); }
SYNTICK_BPF_SECTION("xdp.frags") long pass_frame([[maybe_unused]] xdp_md* context) { return XDP_PASS; }

}  // namespace syntick::lab
