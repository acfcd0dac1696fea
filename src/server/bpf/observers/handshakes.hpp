// Makes a reconstructed handshake (server/bpf/firewall/submission.hpp) look more like a real one to the
// host's rules than a tc program alone can.
#pragma once

#include "server/abi/observers.hpp"
#include "server/abi/stage.hpp"
#include "server/bpf/firewall/verdicts.hpp"
#include "server/bpf/observers/netfilter.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, TracerState, 1, BPF_F_MMAPABLE> tracer_state{};
// The source port of the reconstructed SYN that this CPU is passing from netfilter to TCP, or 0.
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint32_t, 1> accepted_port{};

// For a listener lookup. True once for each accepted SYN, which the application's listener must not answer.
SYNTICK_INLINE bool take_accepted_syn(uint16_t source_port) {
  uint32_t* port = bpf::find_value(accepted_port, 0);
  if (port == nullptr || *port != source_port || source_port == 0) [[likely]]
    return false;
  *port = 0;
  return true;
}

// Follows every rule in INPUT. The SYN has no socket, so `socket` matches have looked up the real listener.
SYNTICK_BPF_SECTION("netfilter") int syntick_input(bpf_nf_ctx* context) {
  sk_buff* packet = SYNTICK_READ_KERNEL(context->skb);
  const sock* socket = SYNTICK_READ_KERNEL(packet->sk);
  if ((socket != nullptr && SYNTICK_READ_KERNEL(socket->__sk_common.skc_state) != BPF_TCP_TIME_WAIT) ||
      SYNTICK_READ_KERNEL(packet->len) > kMaxPacketSize) [[likely]]
    return kNetfilterAccept;
  const TracerState* state = bpf::find_value(tracer_state, 0);
  SynVerdictTable* table = bpf::find_value(syn_verdicts, 0);
  uint32_t* port = bpf::find_value(accepted_port, 0);
  if (state == nullptr || table == nullptr || port == nullptr) return kNetfilterAccept;
  const uint32_t packet_hash = SYNTICK_READ_KERNEL(packet->hash);
  Headers headers;
  if (SynRecord(*table, packet_hash).get_verdict(SynRecord::kPacketHashBitCount) == SynVerdict::kUnknown ||
      !load_netfilter_headers(packet, headers)) {
    return kNetfilterAccept;
  }
  // Any packet may have a banned handshake's packet hash by chance, so the source must match too.
  const uint64_t hash =
      hash_syn(state->hash_key, headers.flow, headers.sequence + 1) >> 32 << 32 | packet_hash;
  const bool has_other_source = has_status(get_conntrack_entry(packet), IPS_SRC_NAT);
  if (SynRecord(*table, hash)
          .record_acceptance(has_other_source ? SynRecord::kPacketHashBitCount : SynRecord::kHashBitCount))
    *port = headers.flow.source_port;
  return kNetfilterAccept;
}

// Follows conntrack in PREROUTING. Later rules would count the SYN flags of the handshake's other segments.
SYNTICK_BPF_SECTION("netfilter") int syntick_tracked(bpf_nf_ctx* context) {
  const sk_buff* packet = SYNTICK_READ_KERNEL(context->skb);
  return SYNTICK_READ_KERNEL(packet->tc_index) == kConntrackOnlyIndex ? kNetfilterDrop : kNetfilterAccept;
}

}  // namespace syntick::server
