// The probe log of a BPF program. The process maps the value of `probe_log`, and passes it to
// Node::set_probe_log(). The map need not outlive the program.
#pragma once

#include "bpf/helpers.hpp"
#include "probe/log.hpp"

namespace syntick::bpf {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, Words<ProbeLog>, 1, BPF_F_MMAPABLE> probe_log{};

SYNTICK_INLINE bool load_bytes(xdp_md* context, uint32_t offset, uint8_t* bytes, uint32_t size) {
  return call_helper<BPF_FUNC_xdp_load_bytes>(context, offset, bytes, size) == 0;
}
SYNTICK_INLINE bool load_bytes(__sk_buff* context, uint32_t offset, uint8_t* bytes, uint32_t size) {
  return call_helper<BPF_FUNC_skb_load_bytes>(context, offset, bytes, size) == 0;
}

struct ProbeHeader {
  alignas(4) uint8_t tcp[kProbeStampOffset + 4];
  uint32_t last_source_word;

  SYNTICK_INLINE bool load(auto* context, uint32_t ip_offset) {
    if (!load_bytes(context, ip_offset, tcp, sizeof(tcp))) return false;
    const bool is_ipv4 = tcp[0] >> 4 == 4;
    last_source_word =
        is_ipv4 ? make_opaque(load_raw<uint32_t>(tcp + 12)) : make_opaque(load_raw<uint32_t>(tcp + 20));
    return load_bytes(context, ip_offset + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize), tcp, sizeof(tcp));
  }
};

SYNTICK_INLINE ProbeAction record_probe_at(auto* context, uint32_t ip_offset, uint32_t role) {
  Words<ProbeLog>* log = find_value(probe_log, 0U);
  ProbeHeader header;
  if (log == nullptr || !header.load(context, ip_offset)) return ProbeAction::kNone;
  return get_value(log).record_segment(static_cast<ProbeRole>(role), header.last_source_word, header.tcp);
}

SYNTICK_BPF_FUNCTION int record_xdp_probe(xdp_md* context, uint32_t ip_offset, uint32_t role) {
  return static_cast<int>(record_probe_at(context, ip_offset, role));
}

SYNTICK_BPF_FUNCTION int record_tc_probe(__sk_buff* context, uint32_t ip_offset, uint32_t role) {
  return static_cast<int>(record_probe_at(context, ip_offset, role));
}

// ProbeLog::is_new_probe() for the packet whose IP header is at `ip_offset` of the frame.
SYNTICK_BPF_FUNCTION int is_new_xdp_probe(xdp_md* context, uint32_t ip_offset) {
  Words<ProbeLog>* log = find_value(probe_log, 0U);
  ProbeHeader header;
  return log != nullptr && header.load(context, ip_offset) && get_value(log).is_new_probe(header.tcp);
}

// ProbeLog::record_probe() for the packet whose IP header is at `ip_offset` of the frame. Packet pointers
// stay valid.
SYNTICK_INLINE ProbeAction record_probe(ProbeRole role, xdp_md* context, uint32_t ip_offset) {
  return static_cast<ProbeAction>(record_xdp_probe(context, ip_offset, static_cast<uint32_t>(role)));
}
SYNTICK_INLINE ProbeAction record_probe(ProbeRole role, __sk_buff* context, uint32_t ip_offset) {
  return static_cast<ProbeAction>(record_tc_probe(context, ip_offset, static_cast<uint32_t>(role)));
}

}  // namespace syntick::bpf
