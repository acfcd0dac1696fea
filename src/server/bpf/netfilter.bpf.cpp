// Records the firewall's verdict on a reconstructed SYN, and keeps that SYN from the application's listener
// (docs/firewalls.md).
#include "server/bpf/observers/netfilter.hpp"
#include "server/abi/stage.hpp"
#include "server/bpf/firewall/verdicts.hpp"
#include "server/bpf/packet/rewritten_syns.hpp"

namespace syntick::server {

SYNTICK_BPF_LICENSE;
// Of the SynVerdictTable.
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, SipKey, 1, BPF_F_MMAPABLE> syn_hash_key{};
// The source port of the reconstructed SYN that this CPU is passing from netfilter to TCP, or 0.
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint32_t, 1> accepted_port{};

// Follows every rule in INPUT. The SYN has no socket, so `socket` matches have looked up the real listener.
SYNTICK_BPF_SECTION("netfilter") int syntick_input(bpf_nf_ctx* context) {
  sk_buff* packet = SYNTICK_READ_KERNEL(context->skb);
  if (SYNTICK_READ_KERNEL(packet->sk) != nullptr || SYNTICK_READ_KERNEL(packet->len) > kMaxPacketSize)
      [[likely]]
    return kNetfilterAccept;
  const SipKey& hash_key = bpf::get_singleton(syn_hash_key);
  SynVerdictTable& table = bpf::get_singleton(syn_verdicts);
  uint32_t& port = bpf::get_singleton(accepted_port);
  const uint32_t packet_hash = SYNTICK_READ_KERNEL(packet->hash);
  Headers headers;
  if (SynRecord(table, packet_hash).get_verdict(SynRecord::kPacketHashBitCount) == SynVerdict::kUnknown ||
      !load_netfilter_headers(packet, headers)) {
    return kNetfilterAccept;
  }
  // Any packet may have a banned handshake's packet hash by chance, so the source must match too.
  const uint64_t hash = hash_syn(hash_key, headers.flow, headers.sequence + 1) >> 32 << 32 | packet_hash;
  const bool has_other_source = has_status(get_conntrack_entry(packet), IPS_SRC_NAT);
  if (SynRecord(table, hash)
          .record_acceptance(has_other_source ? SynRecord::kPacketHashBitCount : SynRecord::kHashBitCount))
    port = headers.flow.source_port;
  return kNetfilterAccept;
}

// Gives the SYN that syntick_input() has just accepted to a listener that discards it.
SYNTICK_BPF_SECTION("sk_lookup") int syntick_absorb(bpf_sk_lookup* lookup) {
  uint32_t& port = bpf::get_singleton(accepted_port);
  if (port == 0 || port != __builtin_bswap16(lookup->remote_port) || lookup->protocol != kProtocolTcp)
      [[likely]]
    return SK_PASS;
  port = 0;
  void* listener = bpf::find_value(observer_socks, kSynListener);
  if (listener == nullptr) return SK_PASS;
  call_helper<BPF_FUNC_sk_assign>(lookup, listener, uint64_t{BPF_SK_LOOKUP_F_REPLACE});
  call_helper<BPF_FUNC_sk_release>(listener);
  return SK_PASS;
}

// Follows conntrack in PREROUTING. Later rules would count the SYN flags of the handshake's other segments.
SYNTICK_BPF_SECTION("netfilter") int syntick_tracked(bpf_nf_ctx* context) {
  sk_buff* packet = SYNTICK_READ_KERNEL(context->skb);
  if (SYNTICK_READ_KERNEL(packet->tc_index) == kConntrackOnlyIndex) return kNetfilterDrop;
  // A rule may drop an invalid completion from an unlisted interface, so that Linux sends no RST for it.
  Headers headers;
  if (SYNTICK_READ_KERNEL(packet->_nfct) != 0 || SYNTICK_READ_KERNEL(packet->sk) != nullptr ||
      !load_netfilter_headers(packet, headers, UINT32_MAX) || !headers.is_tcp() ||
      (headers.flags & (kSyn | kAck | kRst)) != kAck) [[likely]] {
    return kNetfilterAccept;
  }
  RewrittenHandshake* entry = bpf::find_value(rewritten_syns, headers.flow);
  if (entry != nullptr && entry->get_acknowledgement() == headers.acknowledgement &&
      entry->is_in_window(headers.sequence))
    entry->has_invalid_completion = true;
  return kNetfilterAccept;
}

}  // namespace syntick::server
