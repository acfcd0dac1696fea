// The probe log of a BPF program. The process maps the value of `probe_log`, and passes it to
// Node::set_probe_log(). The map need not outlive the program.
#pragma once

#include "bpf/helpers.hpp"
#include "probe/log.hpp"

namespace syntick::bpf {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, Words<ProbeLog>, 1, BPF_F_MMAPABLE> probe_log{};

template <bpf_func_id kLoadBytes>
SYNTICK_INLINE ProbeAction record_probe_at(void* context, uint32_t ip_offset, uint32_t role) {
  Words<ProbeLog>* log = find_value(probe_log, 0U);
  alignas(4) uint8_t bytes[kProbeStampOffset + 4];
  if (log == nullptr || call_helper<kLoadBytes>(context, ip_offset, bytes, sizeof(bytes)) != 0)
    return ProbeAction::kNone;
  const bool is_ipv4 = bytes[0] >> 4 == 4;
  const uint32_t last_source_word =
      is_ipv4 ? make_opaque(load_raw<uint32_t>(bytes + 12)) : make_opaque(load_raw<uint32_t>(bytes + 20));
  const uint32_t tcp_offset = ip_offset + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  if (call_helper<kLoadBytes>(context, tcp_offset, bytes, sizeof(bytes)) != 0) return ProbeAction::kNone;
  return get_value(log).record_segment(static_cast<ProbeRole>(role), last_source_word, bytes);
}

SYNTICK_BPF_FUNCTION int record_xdp_probe(xdp_md* context, uint32_t ip_offset, uint32_t role) {
  return static_cast<int>(record_probe_at<BPF_FUNC_xdp_load_bytes>(context, ip_offset, role));
}

SYNTICK_BPF_FUNCTION int record_tc_probe(__sk_buff* context, uint32_t ip_offset, uint32_t role) {
  return static_cast<int>(record_probe_at<BPF_FUNC_skb_load_bytes>(context, ip_offset, role));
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
