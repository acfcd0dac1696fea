// Looks up and reads Linux TCP sockets from a tc program.
#pragma once

#include "admission/rules.hpp"
#include "bpf/kernel_types.hpp"
#include "server/bpf/kernel/socket_window.hpp"
#include "server/bpf/packet/context.hpp"

namespace syntick::server {

// Calls `use_tuple(tuple, tuple_size)` with `flow` in the form that the kernel's lookups take.
SYNTICK_INLINE auto with_tuple(const Flow& flow, auto use_tuple) {
  bpf_sock_tuple tuple;
  const uint16_t source_port = __builtin_bswap16(flow.source_port);
  const uint16_t destination_port = __builtin_bswap16(flow.destination_port);
  if (flow.is_ipv4()) {
    tuple.ipv4 = {flow.source.words[3], flow.destination.words[3], source_port, destination_port};
    return use_tuple(&tuple, sizeof(tuple.ipv4));
  }
  __builtin_memcpy(tuple.ipv6.saddr, flow.source.words, sizeof(Address));
  __builtin_memcpy(tuple.ipv6.daddr, flow.destination.words, sizeof(Address));
  tuple.ipv6.sport = source_port;
  tuple.ipv6.dport = destination_port;
  return use_tuple(&tuple, sizeof(tuple.ipv6));
}

// Returns a reference that release_socket() must drop: the connection of `flow`, else its listener.
SYNTICK_INLINE bpf_sock* find_socket(auto* packet, const Flow& flow) {
  return with_tuple(flow, [&](bpf_sock_tuple* tuple, uint64_t tuple_size) __attribute__((always_inline)) {
    return call_helper<BPF_FUNC_skc_lookup_tcp, bpf_sock*>(packet, tuple, tuple_size,
                                                           int64_t{BPF_F_CURRENT_NETNS}, uint64_t{0});
  });
}

SYNTICK_INLINE void release_socket(bpf_sock* socket) { call_helper<BPF_FUNC_sk_release>(socket); }

// Null for a half-open or TIME_WAIT socket.
SYNTICK_INLINE tcp_sock* get_full_socket(bpf_sock* socket) {
  return call_helper<BPF_FUNC_skc_to_tcp_sock, tcp_sock*>(socket);
}

// Zero if `source` is not readable.
template <class Value>
SYNTICK_INLINE Value copy_from_kernel(const Value& source) {
  Value value{};
  call_helper<BPF_FUNC_probe_read_kernel>(&value, sizeof(Value[1]), &source);
  return value;
}

// Of a half-open socket. The verifier takes the result for a number.
SYNTICK_INLINE uint64_t get_listener_address(const void* request) {
  const auto* common = static_cast<const sock_common*>(request);
  return reinterpret_cast<uint64_t>(copy_from_kernel(SYNTICK_READ_KERNEL(common->skc_listener)));
}

// A function that the verifier checks by itself takes no socket, so this turns the pointer into a number.
SYNTICK_INLINE uint64_t get_socket_address(bpf_sock* socket) {
  return copy_from_kernel(*reinterpret_cast<const uint64_t*>(&socket));
}

// Linux 6.12 selects from a reuseport group again after a request socket has been assigned, and crashes if it
// then takes an MPTCP listener.
SYNTICK_BPF_FUNCTION int scan_for_mptcp_member(uint64_t group_address, uint32_t member_count) {
  constexpr uint32_t kMaxMemberCount = 1024;
  const auto* group = reinterpret_cast<const sock_reuseport*>(group_address);
  const tcp_sock* member = nullptr;
  if (!__builtin_preserve_field_info(member->is_mptcp, /* BPF_CORE_FIELD_EXISTS */ 2)) return false;
  const auto* members = reinterpret_cast<const tcp_sock* const*>(&SYNTICK_READ_KERNEL(group->socks));
  for (uint32_t index = 0; index < kMaxMemberCount && index < make_opaque(member_count); ++index) {
    member = copy_from_kernel(members[index]);
    if (copy_from_kernel(SYNTICK_READ_KERNEL(member->is_mptcp))) return true;
  }
  return false;
}

// A reuseport group that this CPU has examined.
struct GroupScan {
  uint64_t group_address;
  uint64_t jiffies;
  uint32_t member_count;
  bool has_mptcp_member;
};
inline constexpr uint32_t kGroupScanCount = 64;
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, GroupScan, kGroupScanCount> group_scans{};

SYNTICK_INLINE bool has_mptcp_member(const tcp_sock* listener) {
  const sock_reuseport* group = SYNTICK_READ_KERNEL(reinterpret_cast<const sock*>(listener)->sk_reuseport_cb);
  if (group == nullptr) return false;
  const auto* common = reinterpret_cast<const sock_common*>(listener);
  volatile GroupScan* scan = find_value(
      group_scans,
      (SYNTICK_READ_KERNEL(common->skc_num) + SYNTICK_READ_KERNEL(common->skc_family)) % kGroupScanCount);
  if (scan == nullptr) return false;
  const uint32_t member_count = SYNTICK_READ_KERNEL(group->num_socks);
  const uint64_t jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  if (scan->group_address != reinterpret_cast<uint64_t>(group) || scan->member_count != member_count ||
      scan->jiffies != jiffies) [[unlikely]] {
    scan->group_address = reinterpret_cast<uint64_t>(group);  // the verifier reloads it as a number
    scan->member_count = member_count;
    scan->jiffies = jiffies;
    scan->has_mptcp_member = scan_for_mptcp_member(scan->group_address, member_count);
  }
  return scan->has_mptcp_member;
}

// MPTCP, TCP-MD5 and TCP-AO need Linux's own handshake.
SYNTICK_INLINE bool can_take_cookies(const tcp_sock* listener) {
  if (has_mptcp_member(listener)) return false;
  return !SYNTICK_IS_KERNEL_MEMBER_SET(listener->is_mptcp) &&
         !SYNTICK_IS_KERNEL_MEMBER_SET(listener->md5sig_info) &&
         !SYNTICK_IS_KERNEL_MEMBER_SET(listener->ao_info);
}

SYNTICK_INLINE uint32_t get_backlog(const tcp_sock* listener) {
  return SYNTICK_READ_KERNEL(reinterpret_cast<const sock*>(listener)->sk_max_ack_backlog);
}

SYNTICK_INLINE uint32_t get_accept_queue_length(const tcp_sock* listener) {
  return SYNTICK_READ_KERNEL(reinterpret_cast<const sock*>(listener)->sk_ack_backlog);
}

inline constexpr uint32_t kWholeQueue = 8;

// `limit` is in eighths of the backlog. Linux accepts one connection beyond kWholeQueue.
SYNTICK_INLINE bool is_accept_queue_above(const tcp_sock* listener, uint32_t limit) {
  return get_accept_queue_length(listener) > uint64_t{get_backlog(listener)} * limit / kWholeQueue;
}

SYNTICK_INLINE uint32_t get_half_open_count(const tcp_sock* listener) {
  return SYNTICK_READ_KERNEL(listener->inet_conn.icsk_accept_queue.qlen.counter);
}

// TCP_DEFER_ACCEPT: a bare ACK opens a connection only after this many timeouts of its SYN-ACK.
SYNTICK_INLINE uint32_t get_deferred_timeout_count(const tcp_sock* listener) {
  return SYNTICK_READ_KERNEL(listener->inet_conn.icsk_accept_queue.rskq_defer_accept);
}

// How often Linux repeats a SYN-ACK: TCP_SYNCNT, else the sysctl. A crowded queue lowers it, but not below 2.
SYNTICK_INLINE uint32_t get_syn_ack_retry_limit(const tcp_sock* listener) {
  const uint32_t listener_limit = SYNTICK_READ_KERNEL(listener->inet_conn.icsk_syn_retries);
  const net* network = SYNTICK_READ_KERNEL(reinterpret_cast<const sock_common*>(listener)->skc_net.net);
  return listener_limit != 0 ? listener_limit : SYNTICK_READ_KERNEL(network->ipv4.sysctl_tcp_synack_retries);
}

struct Tuple {
  TupleState state;
  uint32_t reset_sequence;  // of an RST that removes this socket, unless it has received data since
};

SYNTICK_INLINE Tuple inspect_tuple(bpf_sock* socket, const Segment& segment) {
  if (socket->state == BPF_TCP_LISTEN) return {TupleState::kUnused, 0};
  const auto match = [&](SocketWindow window, TupleState otherwise,
                         auto... slack) __attribute__((always_inline)) {
    return Tuple{window.contains(segment, slack...) ? TupleState::kMatching : otherwise, window.receive_next};
  };
  if (const tcp_sock* full = get_full_socket(socket)) {
    // From the SYN to a probe beyond the window. Linux counts bytes before it advances RCV.NXT.
    const SocketWindow window = get_window(full);
    asm volatile("" : : "r"(window.receive_next) : "memory");
    const uint32_t received_size =
        get_min<uint64_t>(SYNTICK_READ_KERNEL(full->bytes_received), SocketWindow::kSequenceSlack);
    const Tuple tuple =
        match(window, TupleState::kOpen, received_size + 2, SYNTICK_READ_KERNEL(full->rcv_wnd) + 2);
    const bool is_fast_open = tuple.state == TupleState::kOpen && SYNTICK_READ_KERNEL(full->fastopen_rsk);
    return {is_fast_open ? TupleState::kFastOpen : tuple.state, tuple.reset_sequence};
  }
  if (const auto* closed = call_helper<BPF_FUNC_skc_to_tcp_timewait_sock, sock_common*>(socket)) {
    constexpr uint32_t kTimeWaitSlack = 1 << 12;
    const uint32_t send_limit = SYNTICK_READ_KERNEL(closed->skc_tw_snd_nxt);
    // A retransmission acknowledges the FIN. Only a delayed copy does not, and it needs no reply.
    const uint32_t backward_slack =
        segment.acknowledgement == send_limit ? SocketWindow::kSequenceSlack : 1 << 16;
    return match({SYNTICK_READ_KERNEL(closed->skc_tw_rcv_nxt), send_limit - kTimeWaitSlack, send_limit},
                 TupleState::kReplaceable, backward_slack, 1U);
  }
  if (const auto* request = call_helper<BPF_FUNC_skc_to_tcp_request_sock, tcp_request_sock*>(socket)) {
    const uint32_t send_limit = SYNTICK_READ_KERNEL(request->snt_isn) + 1;
    return match({SYNTICK_READ_KERNEL(request->rcv_nxt), send_limit, send_limit}, TupleState::kReplaceable);
  }
  return {TupleState::kMatching, 0};  // an MPTCP handshake, which is Linux's alone
}

}  // namespace syntick::server
