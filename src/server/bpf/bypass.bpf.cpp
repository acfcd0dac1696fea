// Records the interfaces on which the services' handshakes arrive. Linux runs the program only when it looks
// for a listener, so established connections cost nothing.
#include "server/abi/observers.hpp"
#include "server/abi/self_test_flow.hpp"
#include "server/bpf/observers/lookups.hpp"
#include "server/bpf/packet/headers.hpp"

namespace syntick::server {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, BypassState, 1, BPF_F_MMAPABLE> bypass_state{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, AckSample, 1> latest_ack{};

// On another interface that has had a handshake. A lookup shows no TCP header, so this saves it first.
SYNTICK_BPF_SECTION("tc") int syntick_ack(__sk_buff* packet) {
  constexpr int kNextProgram = -1;  // TCX_NEXT
  AckSample& sample = bpf::get_singleton(latest_ack);
  Headers headers;
  if (!load_packet_headers(packet, headers) || !headers.is_tcp()) return kNextProgram;
  const bool is_ack = (headers.flags & (kSyn | kAck | kRst)) == kAck;
  sample = is_ack ? AckSample{headers.flow, headers.sequence, headers.acknowledgement} : AckSample{};
  return kNextProgram;
}

SYNTICK_BPF_SECTION("sk_lookup") int syntick_arrival(bpf_sk_lookup* lookup) {
  BypassState& state = bpf::get_singleton(bypass_state);
  if (lookup->protocol != kProtocolTcp) return SK_PASS;
  const Flow flow = get_lookup_flow(lookup);
  const ServiceMatch match = state.services.find_service(flow.destination, flow.destination_port);
  if (!match.is_service || flow.source == flow.destination ||
      flow.source == get_self_test_address(flow.is_ipv4()))
    return SK_PASS;
  // Only the first arrival writes, so that the CPUs share the cache line under a flood.
  Arrivals& arrivals = state.arrivals[match.index];
  const uint32_t interface_index = lookup->ingress_ifindex;
  const bool is_own_interface = state.interfaces.contains(interface_index);
  if (is_own_interface) {
    if (arrivals.has_own_arrival == 0) arrivals.has_own_arrival = 1;
  } else if (arrivals.other_interface_index == 0) {
    arrivals.other_source = flow.source;
    bpf::discard_loaded_values();
    arrivals.other_interface_index = interface_index;
  }
  if (is_own_interface || arrivals.ack_interface_index != 0) return SK_PASS;
  const AckSample& sample = bpf::get_singleton(latest_ack);
  if (sample.flow.source == flow.source && sample.flow.source_port == flow.source_port) {
    arrivals.ack = sample;
    bpf::discard_loaded_values();
    arrivals.ack_interface_index = interface_index;
  }
  return SK_PASS;
}

}  // namespace syntick::server
