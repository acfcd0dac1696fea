// Selects the live keys from the process's lease.
#pragma once

#include "server/bpf/context.hpp"

namespace syntick::server {

// Copies the epoch of `now_ms` to this CPU's scratch. Its keys are empty once the lease has ended.
SYNTICK_BPF_FUNCTION int load_key_epoch() {
  const Context context;
  if (!context) return 0;
  Scratch& scratch = *context.scratch;
  const uint64_t version = context.state->lease_version;
  bpf::discard_loaded_values();
  const KeyLease& lease = context.state->leases[version & 1];
  // A binary search, without a branch that the verifier would follow both ways.
  uint64_t index = 0;
  for (uint64_t step = KeyLease::kMaxEpochCount / 2; step != 0; step /= 2) {
    const uint64_t last_skipped = make_opaque(index + step - 1) % KeyLease::kMaxEpochCount;
    const int64_t is_past = ~(scratch.now_ms - lease.epochs[last_skipped].end_ms) &
                            static_cast<int64_t>(last_skipped - lease.epoch_count);
    index += step & make_opaque(is_past >> 63);
  }
  scratch.epoch = lease.epochs[make_opaque(index) % KeyLease::kMaxEpochCount];
  if (index >= lease.epoch_count || scratch.now_ms >= scratch.epoch.end_ms) {
    scratch.epoch.keys.count = 0;
    scratch.epoch.end_ms = INT64_MAX;
  }
  // If the process has moved on meanwhile, the next packet copies again.
  scratch.lease_version = version;
  return 0;
}

// Sets the current packet's time and keys. False if there are no keys.
SYNTICK_INLINE bool update_keys(const Context& context) {
  Scratch& scratch = *context.scratch;
  scratch.now_ms = call_helper<BPF_FUNC_ktime_get_boot_ns, uint64_t>() / 1'000'000;
  if (scratch.now_ms >= scratch.epoch.end_ms || scratch.lease_version != context.state->lease_version) {
    load_key_epoch();
  }
  return scratch.epoch.keys.count != 0;
}

// Sets the flow that the current packet's cookie covers, which differs from its own behind destination NAT.
SYNTICK_INLINE void set_public_flow(const Context& context) {
  Scratch& scratch = *context.scratch;
  const ServiceSettings& services = context.get_service_settings();
  const Endpoint& endpoint = services.public_endpoints[scratch.service_index];
  scratch.public_flow = scratch.segment.flow;
  scratch.public_flow.destination = endpoint.address;
  scratch.public_flow.destination_port +=
      endpoint.port - services.services.services[scratch.service_index].first_port;
}

}  // namespace syntick::server
