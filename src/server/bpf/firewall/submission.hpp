// Shows the host's firewall the SYN of a handshake that it has not seen (docs/firewalls.md).
#pragma once

#include "server/bpf/firewall/egress.hpp"
#include "server/bpf/firewall/observer.hpp"
#include "server/bpf/firewall/reconstruction.hpp"

namespace syntick::server {

SYNTICK_BPF_FUNCTION ObserverState get_observer_state(__sk_buff* packet) { return inspect_observer(packet); }

SYNTICK_BPF_FUNCTION int can_check_firewall(__sk_buff* packet) {
  return can_observe_verdicts([packet]() __attribute__((always_inline)) { return find_hooks(packet); },
                              [packet]()
                                  __attribute__((always_inline)) { return get_observer_state(packet); });
}

// For the substitute of the current packet. Has its verdict recorded as that on the handshake's SYN.
SYNTICK_BPF_FUNCTION Verdict observe_syn(__sk_buff* packet) {
  const Context context;
  const Segment& completion = context.scratch->segment;
  context.count_packet(Steering::kSynSubmitted);
  packet->tc_index = (find_hooks(packet) & kNatHook) != 0 ? kForwardedSynIndex : 0;
  call_helper<BPF_FUNC_set_hash>(packet,
                                 hash_handshake(bpf::get_words(completion.flow), completion.sequence));
  set_syn_in_flight(true);
  return kPass;
}

// For a reconstructed SYN that has left a half-open socket, because its observer ended meanwhile.
SYNTICK_BPF_FUNCTION int record_half_open_socket() {
  const Scratch& scratch = get_singleton(scratch_map);
  SynVerdictTable& table = get_singleton(syn_verdicts);
  set_syn_in_flight(false);
  return read_syn_record(table, scratch).claim_entry(SynVerdict::kAcceptedEarlier, scratch.now_ms);
}

}  // namespace syntick::server
