// Follows the self-test's segment from the IP layer to TCP, gives it a private listener, and drops whatever
// the host sends in reply.
#include "server/abi/observers.hpp"
#include "server/abi/self_test_flow.hpp"
#include "server/bpf/kernel/aborts.hpp"
#include "server/bpf/observers/lookups.hpp"
#include "server/bpf/observers/obstacles.hpp"

namespace syntick::server {

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, TracerState, 1, BPF_F_MMAPABLE> tracer_state{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_SOCKMAP, uint32_t, uint32_t, 2> listeners{};  // by is_ipv4

namespace {

SYNTICK_INLINE bool is_own_flow(const TracerState& state, const Flow& flow) {
  return flow.source_port == state.source_port && is_self_test_flow(flow);
}

// For an outgoing packet. Spares other connections the helper calls that read the headers.
SYNTICK_INLINE bool has_other_peer(const TracerState& state, const sk_buff* packet) {
  const sock* socket = SYNTICK_READ_KERNEL(packet->sk);
  if (socket == nullptr) return false;
  const uint16_t port = __builtin_bswap16(SYNTICK_READ_KERNEL(socket->__sk_common.skc_dport));
  return port != 0 && port != state.source_port && port != state.source.port;
}

// For an outgoing packet, before the rules. They may drop the RST by which the egress program knows of an
// abort, and the process would then submit that connection's completion again.
SYNTICK_INLINE void record_abort(sk_buff* packet) {
  constexpr uint16_t kStreamType = 1;  // SOCK_STREAM
  const sock* socket = SYNTICK_READ_KERNEL(packet->sk);
  if (socket == nullptr || SYNTICK_READ_KERNEL(socket->__sk_common.skc_state) != BPF_TCP_CLOSE ||
      SYNTICK_READ_KERNEL(socket->sk_type) != kStreamType) [[likely]]
    return;
  if (Headers headers; load_netfilter_headers(packet, headers) && headers.is_tcp())
    store_abort(headers.flow.get_reverse(), SYNTICK_CAST_KERNEL(tcp_sock, socket));
}

// The sequence number is random, so neither a forged segment nor a delayed one matches.
SYNTICK_INLINE bool is_traced_segment(const TracerState& state, const Headers& headers) {
  return headers.is_tcp() && headers.sequence == state.sequence &&
         headers.flow.source == state.source.address;
}

// A SYN that was in a queue until after its timeout. The application's listener would answer it.
SYNTICK_INLINE bool is_late_syn(const TracerState& state, const Flow& flow) {
  return flow.source_port == state.source_port + kSelfTestPortCount &&
         flow.source == get_self_test_address(flow.is_ipv4());
}

// On Linux 6.12, a packet that a tc filter redirects to a container keeps its request socket.
SYNTICK_INLINE bool is_in_other_namespace(__sk_buff* context) {
  const auto* packet = static_cast<const sk_buff*>(bpf_cast_to_kern_ctx(context));
  const sock* listener = SYNTICK_READ_KERNEL(packet->sk);
  return listener == nullptr || SYNTICK_READ_KERNEL(packet->dev->nd_net.net) !=
                                    SYNTICK_READ_KERNEL(listener->__sk_common.skc_net.net);
}

SYNTICK_INLINE void record_arrival(const Headers& headers, Checkpoint& checkpoint) {
  checkpoint.destination = {headers.flow.destination, headers.flow.destination_port};
  bpf::discard_loaded_values();
  checkpoint.is_reached = true;
}

template <Checkpoint Trace::* kCheckpoint>
SYNTICK_INLINE int observe_packet(bpf_nf_ctx* context) {
  TracerState& state = bpf::get_singleton(tracer_state);
  sk_buff* packet = SYNTICK_READ_KERNEL(context->skb);
  Headers headers;
  if ((state.sequence == 0 && !state.has_lost_syn) || !load_netfilter_headers(packet, headers))
    return kNetfilterAccept;
  if (!is_traced_segment(state, headers))
    return is_late_syn(state, headers.flow) ? kNetfilterDrop : kNetfilterAccept;
  Checkpoint& checkpoint = state.trace.*kCheckpoint;
  const sock* socket = SYNTICK_READ_KERNEL(packet->sk);
  checkpoint.socket_state = socket == nullptr ? 0 : SYNTICK_READ_KERNEL(socket->__sk_common.skc_state);
  checkpoint.mark = SYNTICK_READ_KERNEL(packet->mark);
  checkpoint.is_translated = has_status(get_conntrack_entry(packet), IPS_DST_NAT);
  const int verdict = bpf::make_opaque<uint32_t>(checkpoint.is_last) != 0 ? kNetfilterDrop : kNetfilterAccept;
  record_arrival(headers, checkpoint);
  return verdict;
}

}  // namespace

SYNTICK_BPF_SECTION("netfilter") int syntick_first(bpf_nf_ctx* context) {
  return observe_packet<&Trace::before_prerouting>(context);
}

SYNTICK_BPF_SECTION("netfilter") int syntick_last(bpf_nf_ctx* context) {
  sk_buff* packet = SYNTICK_READ_KERNEL(context->skb);
  if (SYNTICK_READ_KERNEL(packet->tc_index) == kProbeIndex &&
      !has_status(get_conntrack_entry(packet), IPS_DST_NAT))
    return kNetfilterDrop;
  judge_prerouting(packet);
  return observe_packet<&Trace::after_prerouting>(context);
}

SYNTICK_BPF_SECTION("netfilter") int syntick_output(bpf_nf_ctx* context) {
  Headers headers;
  TracerState& state = bpf::get_singleton(tracer_state);
  sk_buff* packet = SYNTICK_READ_KERNEL(context->skb);
  record_abort(packet);
  if (has_other_peer(state, packet) || !load_netfilter_headers(packet, headers)) return kNetfilterAccept;
  const Flow flow = headers.flow.get_reverse();
  if (!headers.is_tcp())
    return flow.source == get_self_test_address(flow.is_ipv4()) ? kNetfilterDrop : kNetfilterAccept;
  if (SYNTICK_READ_KERNEL(packet->sk) == nullptr) judge_reply(headers);
  if (!is_own_flow(state, flow) &&
      (flow.source_port != state.source.port || flow.source != state.source.address))
    return kNetfilterAccept;
  if (headers.sequence == state.acknowledgement) state.trace.is_reset = true;
  return kNetfilterDrop;
}

// Whatever the destination, so that no rule can lead the flow to an application.
SYNTICK_BPF_SECTION("sk_lookup") int syntick_lookup(bpf_sk_lookup* lookup) {
  const TracerState& state = bpf::get_singleton(tracer_state);
  const uint16_t source_port = __builtin_bswap16(lookup->remote_port);
  if (lookup->protocol != kProtocolTcp) return SK_PASS;
  if (source_port != state.source_port) [[likely]]
    return SK_PASS;
  const Flow flow = get_lookup_flow(lookup);
  if (!is_own_flow(state, flow)) return SK_PASS;
  void* listener = bpf::find_value(listeners, flow.is_ipv4());
  if (listener == nullptr) return SK_DROP;
  const long error = call_helper<BPF_FUNC_sk_assign>(lookup, listener, uint64_t{BPF_SK_LOOKUP_F_REPLACE});
  call_helper<BPF_FUNC_sk_release>(listener);
  return error == 0 ? SK_PASS : SK_DROP;
}

// The private listeners' filter.
SYNTICK_BPF_SECTION("socket") int syntick_listen(__sk_buff* packet) {
  TracerState& state = bpf::get_singleton(tracer_state);
  Headers headers;
  if (!load_packet_headers(packet, headers) || !is_traced_segment(state, headers) ||
      is_in_other_namespace(packet))
    return 0;
  const uint32_t size = bpf::make_opaque<uint32_t>(state.trace.listener.is_last) != 0 ? 0 : packet->len;
  record_arrival(headers, state.trace.listener);
  return static_cast<int>(size);
}

}  // namespace syntick::server
