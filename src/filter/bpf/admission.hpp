// Decides whether the XDP program answers a SYN, by the rules that Filter applies in user space.
#pragma once

#include "filter/bpf/state.hpp"

namespace syntick::bpf {

struct SynKey {
  Flow flow;  // its destination address is not used
  uint32_t sequence;
};

SYNTICK_BPF_FUNCTION int flush_shed_counts(Words<XdpQueueState>* queue_words) {
  FilterState* state = find_filter_state();
  if (state == nullptr || queue_words == nullptr) return 0;
  XdpQueueState& queue = get_value(queue_words);
  state->shares.flush_counts(queue.shed_state, queue.monotonic_ns);
  return 0;
}

// Returns whether the SYN is answered.
SYNTICK_BPF_FUNCTION int select_syn(Words<XdpQueueState>* queue_words, const Words<SynKey>* key_words) {
  FilterState* state = find_filter_state();
  if (state == nullptr || queue_words == nullptr || key_words == nullptr) return 0;
  XdpQueueState& queue = get_value(queue_words);
  const SynKey& key = get_value(key_words);
  return state->admit_syn(queue.shed_state, key.flow, key.sequence, queue.get_reply_share(),
                          queue.monotonic_ns);
}

SYNTICK_INLINE xdp_action bypass_syn(XdpQueueState& queue) {
  ++queue.counters.bypassed_syns;
  return XDP_TX;
}

// Returns XDP_PASS if the program is to answer a SYN, and otherwise the SYN's verdict. It comes before the
// checksum and the options are read, so that a shed SYN costs little. `get_key()` returns a SynKey.
SYNTICK_INLINE xdp_action admit_syn(XdpQueueState& queue, uint8_t service_index, const auto& get_key) {
  ++queue.traffic.get_count(service_index, TrafficKind::kSyn);
  FilterState* state = find_filter_state();
  if (state == nullptr || !is_worker_alive(queue)) return bypass_syn(queue);
  if (get_keys(queue).count == 0) return apply_outcome(queue, Outcome::kNoKeyring);
  if (state->standby.should_pass_syns(1, queue.monotonic_ns)) {
    ++queue.traffic.get_count(service_index, TrafficKind::kHandshake);
    return apply_outcome(queue, Outcome::kStandby);
  }
  if (queue.monotonic_ns >= queue.shed_state.next_flush_ns) [[unlikely]]
    flush_shed_counts(get_words(queue));
  bool is_answered = false;
  if (state->shares.is_selecting(queue.get_reply_share())) [[unlikely]] {
    const SynKey key = get_key();
    is_answered = select_syn(get_words(queue), get_words(key)) != 0;
  } else {
    is_answered = state->shares.admit_all_syns(queue.shed_state, 1, queue.monotonic_ns) != 0;
  }
  return is_answered ? XDP_PASS : apply_outcome(queue, Outcome::kShed);
}

// The verdict for a SYN that admit_syn() accepted, given the result of answer_general_syn().
SYNTICK_INLINE xdp_action finish_syn(XdpQueueState& queue, Outcome outcome) {
  if (outcome == Outcome::kMssTooSmall) {
    if (FilterState* state = find_filter_state()) outcome = state->admit_small_mss_syn(queue.monotonic_ns);
  }
  return apply_outcome(queue, outcome);
}

}  // namespace syntick::bpf
