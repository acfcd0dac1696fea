// Reads a packet in a netfilter program.
#pragma once

#include <linux/netfilter/nf_conntrack_common.h>

#include "bpf/helpers.hpp"
#include "bpf/kernel_types.hpp"
#include "server/bpf/packet/headers.hpp"

extern "C" __attribute__((section(".ksyms"))) int bpf_dynptr_from_skb(__sk_buff* packet, uint64_t flags,
                                                                      bpf_dynptr* contents);

namespace syntick::server {

using bpf::call_helper;

inline constexpr int kNetfilterDrop = 0;
inline constexpr int kNetfilterAccept = 1;
// Above an ICMPv6 error that quotes the self-test's SYN. Longer packets are not read.
inline constexpr uint32_t kMaxPacketSize = 128;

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
