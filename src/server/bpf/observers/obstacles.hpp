// Records what the rules do to the services' packets, if no cookie can open a connection after it.
#pragma once

#include "server/abi/firewall.hpp"
#include "server/abi/settings.hpp"
#include "server/bpf/observers/netfilter.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, Settings, 1, BPF_F_MMAPABLE> settings{};

// Null unless `flow` leads to a service.
SYNTICK_INLINE ServiceObservations* find_observations(Settings& configuration, const Flow& flow) {
  const ServiceMatch match = configuration.service_versions.get_current().services.find_service(
      flow.destination, flow.destination_port);
  return bpf::make_opaque(match.is_service ? &configuration.observations[match.index] : nullptr);
}

// The flow of the entry's first packet, before NAT.
SYNTICK_INLINE Flow get_original_flow(const nf_conn* entry) {
  constexpr uint16_t kIpv4Family = 2;
  const auto* tuple = bpf::make_opaque(&SYNTICK_READ_KERNEL(entry->tuplehash[0].tuple));
  const bool is_ipv4 = SYNTICK_READ_KERNEL(tuple->src.l3num) == kIpv4Family;
  const auto load_address = [is_ipv4](const void* source) __attribute__((always_inline)) {
    Address address;
    call_helper<BPF_FUNC_probe_read_kernel>(&address, sizeof(address), source);
    return is_ipv4 ? Address{{0, 0, Address::kIpv4Marker, address.words[0]}} : address;
  };
  return {load_address(&SYNTICK_READ_KERNEL(tuple->src.u3)),
          load_address(&SYNTICK_READ_KERNEL(tuple->dst.u3)), 0,
          __builtin_bswap16(SYNTICK_READ_KERNEL(tuple->dst.u.all))};
}

// For a packet at the end of PREROUTING. Only tc and TPROXY give one a listener this early.
SYNTICK_INLINE void judge_prerouting(sk_buff* packet) {
  const sock* socket = SYNTICK_READ_KERNEL(packet->sk);
  const bool is_proxied =
      socket != nullptr && SYNTICK_READ_KERNEL(socket->__sk_common.skc_state) == BPF_TCP_LISTEN;
  const nf_conn* entry = get_conntrack_entry(packet);
  const uint16_t zone = get_zone(entry);
  const bool has_zone = zone != 0 && zone != kOpeningZone;
  const bool is_translated = is_new_connection(packet) && has_status(entry, IPS_DST_NAT);
  if (!is_proxied && !has_zone && !is_translated) [[likely]]
    return;
  Settings& configuration = bpf::get_singleton(settings);
  if (!configuration.interfaces.contains(SYNTICK_READ_KERNEL(packet->skb_iif))) return;
  Headers headers;
  if (entry != nullptr) {
    entry = SYNTICK_CAST_KERNEL(nf_conn, entry);
    headers.flow = get_original_flow(entry);
    headers.protocol = SYNTICK_READ_KERNEL(entry->tuplehash[0].tuple.dst.protonum);
  } else if (!load_netfilter_headers(packet, headers)) {
    return;
  }
  ServiceObservations* observations = find_observations(configuration, headers.flow);
  if (!headers.is_tcp() || observations == nullptr) return;
  observations->add_obstacles(headers.flow.source,
                              (is_proxied ? kTransparentProxy : 0) | (has_zone ? kConntrackZone : 0));
  if (is_translated && observations->translated_port != headers.flow.destination_port)
    observations->translated_port = headers.flow.destination_port;
}

// For an outgoing TCP segment without a socket. Unlike Linux's own cookies, SYNPROXY's offer no window.
SYNTICK_INLINE void judge_reply(const Headers& headers) {
  if ((headers.flags & (kSyn | kAck)) != (kSyn | kAck) || headers.window != 0) return;
  Settings& configuration = bpf::get_singleton(settings);
  if (ServiceObservations* observations = find_observations(configuration, headers.flow.get_reverse()))
    observations->add_obstacles(headers.flow.destination, kSynProxy);
}

}  // namespace syntick::server
