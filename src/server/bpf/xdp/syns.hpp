// Answers a flood's SYNs in XDP, by the tc program's rules and with the filter's code.
#pragma once

#include "server/bpf/firewall/observer.hpp"
#include "server/bpf/packet/drain.hpp"
#include "server/bpf/syn/listener_samples.hpp"
#include "server/bpf/syn/overload.hpp"
#include "server/bpf/xdp/context.hpp"
#include "xdp/bpf/general_syn.hpp"

namespace syntick::server {

// A SYN of a rare shape that is due a cookie. Its handler returns kSynDeferred instead of a verdict, because
// Linux 6.12's stack has no room for answer_deferred_syn() on top of it.
struct DeferredSyn {
  bpf::SynLocation location;
  uint64_t hash;
  MacAddress gateway;
};
inline constexpr int kSynDeferred = XDP_REDIRECT + 1;
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, DeferredSyn, 1> deferred_syn{};

SYNTICK_BPF_FUNCTION uint32_t find_frame_hooks(xdp_md* frame) { return inspect_hooks(frame); }

SYNTICK_BPF_FUNCTION int can_check_frame_firewall(xdp_md* frame) {
  return can_observe_verdicts([frame]() __attribute__((always_inline)) { return find_frame_hooks(frame); },
                              [frame]() __attribute__((always_inline)) { return inspect_observer(frame); });
}

// For the scratch's flow. Returns XDP_TX if the SYN is due a cookie, and otherwise the verdict.
SYNTICK_BPF_FUNCTION int look_up_syn(xdp_md* frame) {
  const XdpContext context;
  Scratch& scratch = *context.scratch;
  bpf_sock* socket = find_socket(frame, scratch.segment.flow);
  if (socket == nullptr) return XDP_PASS;
  const SynAction action = sample_listener(scratch, socket, context.select_policy());
  release_socket(socket);
  if (action == SynAction::kRefuse) {
    context.count_packet(TrafficKind::kSyn);
    record_refusal(context);
    count_frame(XdpResult::kDropped);
    return XDP_DROP;
  }
  return action == SynAction::kAnswer ? XDP_TX : XDP_PASS;
}

// Needs the scratch's flow, window and service index. Returns as look_up_syn().
SYNTICK_INLINE int admit_syn(xdp_md* frame, const XdpContext& context, bool is_ipv4, MacAddress& gateway) {
  const bool is_probe =
      has_probe_window(context.scratch->segment.window) && bpf::is_new_xdp_probe(frame, kEthernetHeaderSize);
  if (!is_probe && try_shed_syn(context, *context.floods)) {
    count_frame(XdpResult::kDropped);
    return XDP_DROP;
  }
  const RouteTable& table = get_singleton(route_table);
  if (!update_keys_per_tick(context) || is_detaching(context) || refuses_new_clients()) return XDP_PASS;
  Scratch& scratch = *context.scratch;
  const RouteEntry& route = find_route(table, scratch.segment.flow.source, is_ipv4);
  gateway = route.gateway_mac_address;
  const uint32_t interface_index = context.configuration->interfaces.indexes[get_interface_position()];
  if (gateway == MacAddress{} || route.next_hop.interface_index != interface_index) return XDP_PASS;
  if (scratch.now_ms >= table.expiry_ms) [[unlikely]] {
    // Without the process, only a frame from the gateway shows that its address is still right.
    const uint8_t* source = bpf::Frame(frame).get_pointer(kMacAddressSize);
    if (source + kMacAddressSize > bpf::Frame(frame).get_end() || load_mac_address(source) != gateway)
      return XDP_PASS;
  }
  int action = XDP_TX;
  if (!try_skip_lookup(scratch, *context.floods))
    action = can_check_frame_firewall(frame) ? look_up_syn(frame) : XDP_PASS;
  if (action == XDP_PASS || !can_carry_syn_ack(route, get_listener_sample(scratch).is_bound_to_device,
                                               route.next_hop.interface_index))
    return XDP_PASS;
  record_if_probe(frame, scratch);
  return action;
}

template <bool kIsIpv4>
SYNTICK_INLINE uint64_t hash_public_flow(const Context& context) {
  set_public_flow(context);
  bpf::discard_loaded_values();
  const Scratch& scratch = *context.scratch;
  return hash_identity(scratch.epoch.keys.keys[0].hash_key,
                       get_identity<kIsIpv4>(scratch.public_flow, scratch.segment.sequence));
}

SYNTICK_INLINE int send_syn_ack(xdp_md* frame, const XdpContext& context, MacAddress gateway) {
  uint8_t* data = bpf::Frame(frame).get_pointer(0);
  if (data + kEthernetHeaderSize > bpf::Frame(frame).get_end()) return XDP_DROP;
  store_mac_address(data + kMacAddressSize, load_mac_address(data));
  store_mac_address(data, gateway);
  context.count_packet(TrafficKind::kSyn);
  context.count_packet(Outcome::kSynAnswered);
  count_frame(XdpResult::kAnswered);
  return XDP_TX;
}

// The tc program decides on a SYN that gets no cookie. It also knows an unfinished checksum from a wrong one.
SYNTICK_BPF_FUNCTION int answer_deferred_syn(xdp_md* frame) {
  const XdpContext context;
  const DeferredSyn& syn = get_singleton(deferred_syn);
  const auto* key = bpf::get_words(context.scratch->epoch.keys.keys[0]);
  const auto outcome =
      static_cast<Outcome>(context.scratch->segment.flow.is_ipv4()
                               ? bpf::answer_ipv4_syn(frame, &syn.location, key, syn.hash)
                               : make_opaque(bpf::answer_ipv6_syn(frame, &syn.location, key, syn.hash)));
  if (outcome == Outcome::kSynAnswered) return send_syn_ack(frame, context, syn.gateway);
  return outcome == Outcome::kShed ? XDP_DROP : XDP_PASS;
}

SYNTICK_INLINE int defer_syn(const DeferredSyn& syn) {
  get_singleton(deferred_syn) = syn;
  return kSynDeferred;
}

// For a frame without IPv4 options or IPv6 extension headers.
template <bool kIsIpv4>
SYNTICK_INLINE int handle_plain_syn(xdp_md* frame) {
  const XdpContext context;
  // Nothing else may be live during the hash, which needs every register.
  bpf::keep_on_stack(context);
  uint8_t* packet = bpf::get_packet_pointer(frame->data) + kEthernetHeaderSize;
  const bpf::CommonSyn<kIsIpv4> syn(packet, bpf::get_packet_pointer(frame->data_end));
  if (!syn.is_syn() ||
      !syn.check_headers(context.get_service_settings().services, context.scratch->service_index))
    return XDP_PASS;
  constexpr uint32_t kTcpOffset = kIsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  Segment& segment = context.scratch->segment;
  const bpf::SynKey key = syn.load_key();
  segment.flow = key.flow;
  segment.flow.destination = kIsIpv4 ? Address::load_ipv4(packet + 16) : Address::load_ipv6(packet + 24);
  segment.sequence = key.sequence;
  segment.window = load_be16(packet + kTcpOffset + 14);
  bpf::SynContext state{frame,
                        context.scratch->epoch.keys.keys,
                        0,
                        kEthernetHeaderSize,
                        syn.get_tcp_size(),
                        syn.get_total_size()};
  MacAddress gateway{};
  bpf::keep_on_stack(syn);
  bpf::keep_on_stack(state);
  bpf::keep_on_stack(gateway);
  if (const int action = admit_syn(state.context, context, kIsIpv4, gateway); action != XDP_TX) return action;
  bpf::discard_loaded_values();
  state.hash = hash_public_flow<kIsIpv4>(context);
  bpf::discard_loaded_values();
  const bool is_answered = bpf::CommonSyn<kIsIpv4>(syn).write_reply(state);
  bpf::discard_loaded_values();
  if (is_answered) [[likely]]
    return send_syn_ack(state.context, context, gateway);
  constexpr uint32_t kFrameTcpOffset = kEthernetHeaderSize + kTcpOffset;
  return defer_syn({{kEthernetHeaderSize, kFrameTcpOffset, kFrameTcpOffset + state.tcp_size,
                     kEthernetHeaderSize + state.total_size},
                    state.hash,
                    gateway});
}

SYNTICK_BPF_FUNCTION int handle_ipv4_syn(xdp_md* frame) { return handle_plain_syn<true>(frame); }
SYNTICK_BPF_FUNCTION int handle_ipv6_syn(xdp_md* frame) { return handle_plain_syn<false>(frame); }

// For the scratch's segment.
SYNTICK_BPF_FUNCTION int handle_parsed_syn(xdp_md* frame) {
  const XdpContext context;
  const Segment& syn = context.scratch->segment;
  MacAddress gateway{};
  if (const int action = admit_syn(frame, context, syn.flow.is_ipv4(), gateway); action != XDP_TX)
    return action;
  const uint32_t payload_offset = kEthernetHeaderSize + syn.payload_offset;
  const bpf::SynLocation location{kEthernetHeaderSize, kEthernetHeaderSize + syn.tcp_offset, payload_offset,
                                  payload_offset + syn.payload_size};
  return defer_syn({location,
                    syn.flow.is_ipv4() ? hash_public_flow<true>(context) : hash_public_flow<false>(context),
                    gateway});
}

}  // namespace syntick::server
