// Gets the RST that removes a TIME_WAIT socket past `ct state invalid drop`, when the socket has outlived its
// conntrack entry. Busy hosts often lower nf_conntrack_tcp_timeout_time_wait below the socket's 60 s.
#pragma once

#include "server/bpf/kernel/conntrack.hpp"
#include "server/bpf/kernel/hooks.hpp"
#include "server/bpf/packet/backlog.hpp"
#include "server/bpf/packet/frames.hpp"

namespace syntick::server {

// Queues the scratch's output, an RST, behind a bare ACK. Conntrack picks the connection up from that ACK,
// and a TIME_WAIT socket ignores it. Returns the verdict.
SYNTICK_BPF_FUNCTION int queue_ack_and_reset(__sk_buff* packet) {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return kDrop;
  scratch->output.flags = kAck;
  if (!substitute_output(packet)) return kDrop;
  packet->tc_index = kStageBase + static_cast<uint32_t>(Stage::kDeliver);
  call_helper<BPF_FUNC_clone_redirect>(packet, packet->ifindex, uint64_t{BPF_F_INGRESS});
  scratch->output.flags = kRst;
  return substitute_output(packet) ? redirect_to_backlog(packet, Stage::kDeliver) : kDrop;
}

}  // namespace syntick::server
