// Selects the live keys from the process's lease.
#pragma once

#include "lease/load_epoch.hpp"
#include "server/bpf/packet/context.hpp"

namespace syntick::server {

// Copies the epoch of `now_ms` to this CPU's scratch. Its keys are empty once the lease has ended.
SYNTICK_BPF_FUNCTION int load_key_epoch() {
  const Context context;
  bpf::load_epoch(context.state->leases, context.scratch->now_ms, *context.scratch);
  return 0;
}

// Sets the current packet's time and keys. False if there are no keys.
SYNTICK_INLINE bool update_keys(const Context& context) {
  Scratch& scratch = *context.scratch;
  scratch.now_ms = read_boot_time_ms();
  if (!scratch.is_current(context.state->leases, scratch.now_ms)) load_key_epoch();
  return scratch.epoch.keys.count != 0;
}

// As update_keys(), but reads the clock only once per tick.
SYNTICK_INLINE bool update_keys_per_tick(const Context& context) {
  Scratch& scratch = *context.scratch;
  const uint64_t jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  if (jiffies == scratch.clock_jiffies && scratch.lease_version == context.state->leases.version) [[likely]]
    return scratch.epoch.keys.count != 0;
  scratch.clock_jiffies = jiffies;
  return update_keys(context);
}

SYNTICK_INLINE bool has_heartbeat(const SharedState& state, int64_t now_ms) {
  constexpr int64_t kMaxHeartbeatAgeMs = 1000;
  return now_ms - state.heartbeat_ms < kMaxHeartbeatAgeMs;
}

SYNTICK_INLINE bool is_process_running(const Context& context) {
  return has_heartbeat(*context.state, context.scratch->now_ms);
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
