// Refuses SYNs during a drain without peers, as a closed port does.
#pragma once

#include "server/bpf/packet/drain.hpp"
#include "server/bpf/packet/frames.hpp"

namespace syntick::server {

// The RST's sequence number is 0, so a session whose SYN this merely repeats ignores it.
SYNTICK_BPF_FUNCTION Verdict refuse_syn(__sk_buff* packet) {
  Scratch& scratch = get_singleton(scratch_map);
  const Segment& syn = scratch.segment;
  if (!is_unicast_source(syn.flow.source) || !copy_and_verify(packet)) return kDrop;
  scratch.output = {
      .flow = syn.flow.get_reverse(), .acknowledgement = syn.sequence + 1, .flags = kRst | kAck};
  return send_reply(packet, serialize_output(false), kFirstPath);
}

}  // namespace syntick::server
