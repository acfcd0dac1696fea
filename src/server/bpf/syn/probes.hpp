// What a server does for an authenticated probe, in the tc and in the XDP program.
#pragma once

#include "probe/bpf.hpp"
#include "server/bpf/load/flood_holds.hpp"

namespace syntick::server {

// For the current packet, if it has_probe_window(). `Packet` is __sk_buff or xdp_md.
template <class Packet>
SYNTICK_INLINE ProbeAction record_server_probe(Packet* packet, const Scratch& scratch, uint32_t ip_offset) {
  const ProbeAction action = bpf::record_probe(ProbeRole::kServer, packet, ip_offset);
  if (action == ProbeAction::kAnswer) count_probe_syn(scratch.service_index);
  return action;
}

}  // namespace syntick::server
