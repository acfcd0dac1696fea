// Reads a packet in a netfilter program.
#pragma once

#include <linux/netfilter/nf_conntrack_common.h>

#include "bpf/helpers.hpp"
#include "bpf/kernel_types.hpp"
#include "packet/parse.hpp"

extern "C" __attribute__((section(".ksyms"))) int bpf_dynptr_from_skb(__sk_buff* packet, uint64_t flags,
                                                                      bpf_dynptr* contents);

namespace syntick::server {

using bpf::call_helper;

inline constexpr int kNetfilterDrop = 0;
inline constexpr int kNetfilterAccept = 1;
// Above an ICMPv6 error that quotes the self-test's SYN. Longer packets are not read.
inline constexpr uint32_t kMaxPacketSize = 128;

struct Headers {
  Flow flow;
  uint32_t sequence;
  uint32_t acknowledgement;
  uint16_t window;
  uint8_t flags;
  bool is_tcp;  // otherwise only the addresses are valid
};

// The self-test's packets have no IP options. `load_bytes(output, size)` copies from the IP header on.
SYNTICK_INLINE bool load_headers(auto load_bytes, Headers& headers) {
  constexpr uint32_t kTransportSize = 16;
  alignas(8) uint8_t bytes[kIpv6HeaderSize + kTransportSize];
  const auto parse_headers = [&](const Address& source, const Address& destination, uint8_t protocol,
                                 const uint8_t* tcp) __attribute__((always_inline)) {
    headers = {{source, destination, load_be16(tcp), load_be16(tcp + 2)},
               load_be32(tcp + 4),
               load_be32(tcp + 8),
               load_be16(tcp + 14),
               tcp[13],
               protocol == kProtocolTcp};
    return true;
  };
  if (load_bytes(bytes, kIpv4HeaderSize + kTransportSize) != 0) return false;
  if (bytes[0] >> 4 == 4) {
    return parse_headers(Address::load_ipv4(bytes + 12), Address::load_ipv4(bytes + 16), bytes[9],
                         bytes + kIpv4HeaderSize);
  }
  return load_bytes(bytes, sizeof(bytes)) == 0 &&
         parse_headers(Address::load_ipv6(bytes + 8), Address::load_ipv6(bytes + 24), bytes[6],
                       bytes + kIpv6HeaderSize);
}

SYNTICK_INLINE bool load_netfilter_headers(sk_buff* packet, Headers& headers,
                                           uint32_t max_size = kMaxPacketSize) {
  bpf_dynptr contents;
  return SYNTICK_READ_KERNEL(packet->len) <= max_size &&
         bpf_dynptr_from_skb(reinterpret_cast<__sk_buff*>(packet), 0, &contents) == 0 &&
         load_headers(
             [&](uint8_t* output, uint32_t size) __attribute__((always_inline)) {
               return call_helper<BPF_FUNC_dynptr_read>(output, size, &contents, 0, uint64_t{0});
             },
             headers);
}

inline constexpr uint64_t kConntrackStateMask = 7;

// Null for an untracked packet.
SYNTICK_INLINE const nf_conn* get_conntrack_entry(const sk_buff* packet) {
  return reinterpret_cast<const nf_conn*>(SYNTICK_READ_KERNEL(packet->_nfct) & ~kConntrackStateMask);
}

SYNTICK_INLINE bool is_new_connection(const sk_buff* packet) {
  return (SYNTICK_READ_KERNEL(packet->_nfct) & kConntrackStateMask) == IP_CT_NEW;
}

SYNTICK_INLINE uint16_t get_zone(const nf_conn* entry) {
  if (entry == nullptr || !__builtin_preserve_field_info(entry->zone, /* BPF_CORE_FIELD_EXISTS */ 2))
    return 0;
  return SYNTICK_READ_KERNEL(SYNTICK_CAST_KERNEL(nf_conn, entry)->zone.id);
}

SYNTICK_INLINE bool has_status(const nf_conn* entry, unsigned long flag) {
  unsigned long status = 0;  // also after a failed read, without an entry
  call_helper<BPF_FUNC_probe_read_kernel>(&status, sizeof(status), &SYNTICK_READ_KERNEL(entry->status));
  return (status & flag) != 0;
}

}  // namespace syntick::server
