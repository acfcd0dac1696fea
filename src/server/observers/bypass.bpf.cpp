// Records the interfaces on which the services' handshakes arrive. Linux runs the program only when it looks
// for a listener, so established connections cost nothing.
#include "packet/parse.hpp"
#include "server/observers/abi.hpp"
#include "server/observers/lookups.hpp"
#include "server/self_test/flows.hpp"

namespace syntick::server {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, BypassState, 1, BPF_F_MMAPABLE> bypass_state{};

SYNTICK_BPF_SECTION("sk_lookup") int syntick_arrival(bpf_sk_lookup* lookup) {
  BypassState* state = bpf::find_value(bypass_state, 0);
  if (state == nullptr || lookup->protocol != kProtocolTcp) return SK_PASS;
  const Flow flow = get_lookup_flow(lookup);
  const ServiceMatch match = state->services.find_service(flow.destination, flow.destination_port);
  if (!match.is_service || flow.source == flow.destination ||
      flow.source == get_self_test_address(flow.is_ipv4()))
    return SK_PASS;
  // Only the first arrival writes, so that the CPUs share the cache line under a flood.
  Arrivals& arrivals = state->arrivals[match.index];
  const uint32_t interface_index = lookup->ingress_ifindex;
  if (interface_index == state->interface_index) {
    if (arrivals.has_own_arrival == 0) arrivals.has_own_arrival = 1;
  } else if (arrivals.other_interface_index == 0) {
    arrivals.other_source = flow.source;
    bpf::discard_loaded_values();
    arrivals.other_interface_index = interface_index;
  }
  return SK_PASS;
}

}  // namespace syntick::server
