// Follows the self-test's segment from the IP layer to TCP, gives it a private listener, and drops whatever
// the host sends in reply.
#include <linux/netfilter/nf_conntrack_common.h>

#include "packet/parse.hpp"
#include "server/kernel_access.hpp"
#include "server/observers/abi.hpp"
#include "server/observers/lookups.hpp"
#include "server/self_test/flows.hpp"

// The members that are read from the kernel's structures. libbpf relocates them by name.
struct sock_common {
  uint8_t skc_state;
};
struct sock {
  sock_common __sk_common;  // NOLINT(bugprone-reserved-identifier)
};
struct nf_conntrack_zone {
  uint16_t id;
};
struct nf_conn {
  nf_conntrack_zone zone;  // depends on the kernel's configuration
  unsigned long status;
};
struct sk_buff {
  unsigned long _nfct;
  sock* sk;
  uint32_t len;
  uint32_t mark;
};
struct bpf_nf_ctx {
  sk_buff* skb;
};

extern "C" __attribute__((section(".ksyms"))) int bpf_dynptr_from_skb(__sk_buff* packet, uint64_t flags,
                                                                      bpf_dynptr* contents);

namespace syntick::server {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, TracerState, 1, BPF_F_MMAPABLE> tracer_state{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_SOCKMAP, uint32_t, uint32_t, 2> listeners{};  // by is_ipv4

namespace {

using bpf::call_helper;

constexpr int kNetfilterDrop = 0;
constexpr int kNetfilterAccept = 1;
// Above an ICMPv6 error that quotes the self-test's SYN. Longer packets are not read.
constexpr uint32_t kMaxPacketSize = 128;

struct Headers {
  Flow flow;
  uint32_t sequence;
  bool is_tcp;  // otherwise only the addresses are valid
};

// The self-test's packets have no IP options. `load_bytes(output, size)` copies from the IP header on.
SYNTICK_INLINE bool load_headers(auto load_bytes, Headers& headers) {
  constexpr uint32_t kTransportSize = 8;
  alignas(8) uint8_t bytes[kIpv6HeaderSize + kTransportSize];
  const auto parse_headers = [&](const Address& source, const Address& destination, uint8_t protocol,
                                 const uint8_t* tcp) __attribute__((always_inline)) {
    headers = {{source, destination, load_be16(tcp), load_be16(tcp + 2)},
               load_be32(tcp + 4),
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

SYNTICK_INLINE bool load_netfilter_headers(sk_buff* packet, Headers& headers) {
  bpf_dynptr contents;
  return SYNTICK_READ_KERNEL(packet->len) <= kMaxPacketSize &&
         bpf_dynptr_from_skb(reinterpret_cast<__sk_buff*>(packet), 0, &contents) == 0 &&
         load_headers(
             [&](uint8_t* output, uint32_t size) __attribute__((always_inline)) {
               return call_helper<BPF_FUNC_dynptr_read>(output, size, &contents, 0, uint64_t{0});
             },
             headers);
}

SYNTICK_INLINE bool is_own_flow(const TracerState& state, const Flow& flow) {
  return flow.source_port == state.source_port && is_self_test_flow(flow);
}

// The sequence number is random, so neither a forged segment nor a delayed one matches.
SYNTICK_INLINE bool is_traced_segment(const TracerState& state, const Headers& headers) {
  return headers.is_tcp && headers.sequence == state.sequence && headers.flow.source == state.source.address;
}

SYNTICK_INLINE void record_arrival(const Headers& headers, Checkpoint& checkpoint) {
  checkpoint.destination = {headers.flow.destination, headers.flow.destination_port};
  bpf::discard_loaded_values();
  checkpoint.is_reached = true;
}

SYNTICK_INLINE void record_tracking(const sk_buff* packet, Checkpoint& checkpoint) {
  constexpr uint64_t kStateMask = 7;
  const auto* entry = reinterpret_cast<const nf_conn*>(SYNTICK_READ_KERNEL(packet->_nfct) & ~kStateMask);
  unsigned long status = 0;  // also after a failed read, without an entry
  call_helper<BPF_FUNC_probe_read_kernel>(&status, sizeof(status), &SYNTICK_READ_KERNEL(entry->status));
  checkpoint.is_translated = (status & IPS_DST_NAT) != 0;
  if (__builtin_preserve_field_info(entry->zone, /* BPF_CORE_FIELD_EXISTS */ 2)) {
    call_helper<BPF_FUNC_probe_read_kernel>(&checkpoint.conntrack_zone, sizeof(uint16_t),
                                            &SYNTICK_READ_KERNEL(entry->zone.id));
  }
}

template <Checkpoint Trace::* kCheckpoint>
SYNTICK_INLINE int observe_packet(bpf_nf_ctx* context) {
  TracerState* state = bpf::find_value(tracer_state, 0);
  sk_buff* packet = SYNTICK_READ_KERNEL(context->skb);
  Headers headers;
  if (state == nullptr || !load_netfilter_headers(packet, headers) || !is_traced_segment(*state, headers)) {
    return kNetfilterAccept;
  }
  Checkpoint& checkpoint = state->trace.*kCheckpoint;
  const sock* socket = SYNTICK_READ_KERNEL(packet->sk);
  checkpoint.socket_state = socket == nullptr ? 0 : SYNTICK_READ_KERNEL(socket->__sk_common.skc_state);
  checkpoint.mark = SYNTICK_READ_KERNEL(packet->mark);
  record_tracking(packet, checkpoint);
  const int verdict = bpf::make_opaque<uint32_t>(checkpoint.is_last) != 0 ? kNetfilterDrop : kNetfilterAccept;
  record_arrival(headers, checkpoint);
  return verdict;
}

}  // namespace

SYNTICK_BPF_SECTION("netfilter") int syntick_first(bpf_nf_ctx* context) {
  return observe_packet<&Trace::before_prerouting>(context);
}

SYNTICK_BPF_SECTION("netfilter") int syntick_last(bpf_nf_ctx* context) {
  return observe_packet<&Trace::after_prerouting>(context);
}

SYNTICK_BPF_SECTION("netfilter") int syntick_output(bpf_nf_ctx* context) {
  Headers headers;
  TracerState* state = bpf::find_value(tracer_state, 0);
  if (state == nullptr || !load_netfilter_headers(SYNTICK_READ_KERNEL(context->skb), headers))
    return kNetfilterAccept;
  const Flow flow = headers.flow.get_reverse();
  if (!headers.is_tcp)
    return flow.source == get_self_test_address(flow.is_ipv4()) ? kNetfilterDrop : kNetfilterAccept;
  if (!is_own_flow(*state, flow) &&
      (flow.source_port != state->source.port || flow.source != state->source.address))
    return kNetfilterAccept;
  if (headers.sequence == state->acknowledgement) state->trace.is_reset = true;
  return kNetfilterDrop;
}

// Whatever the destination, so that no rule can lead the flow to an application.
SYNTICK_BPF_SECTION("sk_lookup") int syntick_lookup(bpf_sk_lookup* lookup) {
  const TracerState* state = bpf::find_value(tracer_state, 0);
  const Flow flow = get_lookup_flow(lookup);
  if (state == nullptr || lookup->protocol != kProtocolTcp || !is_own_flow(*state, flow)) return SK_PASS;
  void* listener = bpf::find_value(listeners, flow.is_ipv4());
  if (listener == nullptr) return SK_DROP;
  const long error = call_helper<BPF_FUNC_sk_assign>(lookup, listener, uint64_t{BPF_SK_LOOKUP_F_REPLACE});
  call_helper<BPF_FUNC_sk_release>(listener);
  return error == 0 ? SK_PASS : SK_DROP;
}

// The private listeners' filter.
SYNTICK_BPF_SECTION("socket") int syntick_listen(__sk_buff* packet) {
  TracerState* state = bpf::find_value(tracer_state, 0);
  Headers headers;
  const auto load_bytes = [&](uint8_t* output, uint32_t size) __attribute__((always_inline)) {
    return call_helper<BPF_FUNC_skb_load_bytes_relative>(packet, 0, output, size, BPF_HDR_START_NET);
  };
  if (state == nullptr || !load_headers(load_bytes, headers) || !is_traced_segment(*state, headers)) return 0;
  record_arrival(headers, state->trace.listener);
  return static_cast<int>(packet->len);
}

}  // namespace syntick::server
