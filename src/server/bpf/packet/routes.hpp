// Finds the route of a reply, and sends the reply by it.
#pragma once

#include "bpf/kernel_types.hpp"
#include "server/bpf/packet/context.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_LPM_TRIE, RouteKey, uint16_t, kMaxRouteCount, BPF_F_NO_PREALLOC> routes{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, RouteTable, 1, BPF_F_MMAPABLE> route_table{};

SYNTICK_INLINE const RouteEntry& find_route(const RouteTable& table, const Address& client, bool is_ipv4) {
  uint64_t index =
      table.blocks[is_ipv4][make_opaque<uint64_t>(get_route_block(client, is_ipv4)) % kRouteBlockCount];
  if (index == 0) [[unlikely]] {
    const uint16_t* value = find_value(routes, {8 * (sizeof(RouteKey) - sizeof(uint32_t)), is_ipv4, client});
    if (value != nullptr) index = *value;
  }
  return table.entries[make_opaque(index) % kMaxNextHopCount];
}

// The arguments of bpf_redirect_neigh().
struct ReplyPath {
  uint32_t interface_index;  // 0 if no reply can be sent
  Neighbour neighbour;       // without a family, Linux looks it up in its routes
};

// Before Linux 6.12.54, the route lookup of a redirect leaks what a tunnel or a switch port has attached.
SYNTICK_INLINE bool has_route_metadata(__sk_buff* packet) {
  const auto* buffer = static_cast<const sk_buff*>(bpf_cast_to_kern_ctx(packet));
  return *__builtin_preserve_access_index(&buffer->_skb_refdst) != 0;
}

// Naming the neighbour saves a sixth of a SYN's cost, but only Linux's own lookup outlives the process and
// tells a tunnel its remote address.
SYNTICK_INLINE ReplyPath select_reply_path(__sk_buff* packet, const Scratch& scratch, const RouteTable& table,
                                           const RouteEntry& route) {
  const NextHop& next_hop = route.next_hop;
  if (route.gateway_mac_address != MacAddress{} && scratch.now_ms < table.expiry_ms) [[likely]]
    return {next_hop.interface_index, next_hop.gateway};
  if (!has_route_metadata(packet)) return {next_hop.interface_index, {}};
  if (!next_hop.is_ethernet) return {};
  return {next_hop.interface_index,
          next_hop.gateway.family != 0 ? next_hop.gateway : make_neighbour(scratch.segment.flow.source)};
}

SYNTICK_INLINE Verdict redirect_packet(const ReplyPath& path) {
  if (path.neighbour.family == 0)
    return call_helper<BPF_FUNC_redirect_neigh, Verdict>(path.interface_index, nullptr, 0, uint64_t{0});
  return call_helper<BPF_FUNC_redirect_neigh, Verdict>(path.interface_index, &path.neighbour,
                                                       sizeof(Neighbour), uint64_t{0});
}

}  // namespace syntick::server
