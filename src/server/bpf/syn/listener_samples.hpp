// Spares most of a heavy flood's SYNs their socket lookup. It is needless for a tuple without a socket, whose
// listener has just been seen.
#pragma once

#include "server/bpf/syn/rules.hpp"

namespace syntick::server {

SYNTICK_INLINE ListenerSample& get_listener_sample(Scratch& scratch) {
  return scratch.listener_samples[static_cast<uint8_t>(scratch.segment.flow.destination_port +
                                                       37 * scratch.service_index)];
}

SYNTICK_INLINE uint64_t make_sample_key(const Scratch& scratch) {
  return call_helper<BPF_FUNC_jiffies64, uint64_t>() << 24 | scratch.service_index << 16 |
         scratch.segment.flow.destination_port;
}

// True if the current SYN is due a cookie like those before it.
SYNTICK_INLINE bool try_skip_lookup(Scratch& scratch, const FloodState& floods) {
  constexpr uint32_t kMinLookupCount = 8;  // in each tick
  constexpr uint32_t kSampleInterval = 128;
  ListenerSample& sample = get_listener_sample(scratch);
  if (sample.key != make_sample_key(scratch) || sample.answer_count < kMinLookupCount ||
      sample.answer_count % kSampleInterval == 0 || may_have_socket(floods, scratch.segment.flow)) {
    return false;
  }
  ++sample.answer_count;
  return true;
}

// As decide_syn(), and updates the current SYN's sample.
SYNTICK_INLINE SynAction sample_listener(Scratch& scratch, bpf_sock* socket, Policy policy) {
  constexpr uint32_t kExceptionLifetimeJiffies = 16;
  constexpr uint32_t kHeavyFloodSynCount = 64;  // in one tick
  const SynAction action = decide_syn(scratch, socket, policy);
  FloodState* floods = find_value(flood_state, 0);
  if (action == SynAction::kLeaveToSocket || floods == nullptr) return action;
  ListenerSample& sample = get_listener_sample(scratch);
  const uint64_t jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  if (action != SynAction::kAnswer) {
    sample.answer_count = 0;
    sample.exception_end = jiffies + kExceptionLifetimeJiffies;
    return action;
  }
  sample.is_bound_to_device = is_bound_to_device(socket);
  // A sample could miss the one listener of an SO_REUSEPORT group that is full, or takes no cookies.
  if (socket->state != BPF_TCP_LISTEN || jiffies < sample.exception_end ||
      jiffies < floods->services[scratch.service_index].refusal_end) {
    sample.answer_count = 0;
    return action;
  }
  const uint64_t key = make_sample_key(scratch);
  sample.answer_count = sample.key == key ? sample.answer_count + 1 : 1;
  sample.key = key;
  if (sample.answer_count == kHeavyFloodSynCount) request_tuple_bitmap(*floods);
  return action;
}

}  // namespace syntick::server
