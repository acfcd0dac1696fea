// The firewall's verdicts on recent reconstructed SYNs.
#pragma once

#include "bpf/helpers.hpp"
#include "cookie/cookie.hpp"
#include "server/bpf/firewall/syn_record.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, SynVerdictTable, 1> syn_verdicts{};
// By ObserverSocket. Linux removes a socket when its last descriptor is closed.
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_SOCKMAP, uint32_t, uint64_t, kObserverSocketCount> observer_socks{};

// `sequence` is the SYN's sequence number plus 1. NAT may rewrite the SYN's destination, so that affects only
// the lower half, which the SYN carries as its packet hash.
SYNTICK_INLINE uint64_t hash_syn(const SipKey& key, const Flow& flow, uint32_t sequence) {
  constexpr uint32_t kMultiplier = 0x9e37'79b1;  // Fibonacci hashing
  uint32_t service_hash = 0;
  for (const uint32_t word : flow.destination.words)
    service_hash = (service_hash + __builtin_bswap32(word)) * kMultiplier;
  return hash_flow(key, {flow.source, flow.source, flow.source_port, 0}, sequence) ^
         (service_hash + flow.destination_port);
}

}  // namespace syntick::server
