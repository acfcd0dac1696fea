// Looks up and reads Linux TCP sockets from a tc program.
#pragma once

#include "bpf/helpers.hpp"
#include "packet/segment.hpp"
#include "server/bpf/abi.hpp"

// The members that are read from the kernel's structures. libbpf relocates them by name.
struct net;
struct sock_common {
  struct {
    struct net* net;
  } skc_net;
  uint32_t skc_tw_rcv_nxt;
  uint32_t skc_tw_snd_nxt;
};
struct sock {
  sock_common __sk_common;
  uint32_t sk_ack_backlog;
  uint32_t sk_max_ack_backlog;
};
struct inet_connection_sock {
  struct {
    uint32_t lrcvtime;
  } icsk_ack;
};
struct tcp_options_received {
  int ts_recent_stamp;
  uint32_t ts_recent;
};
struct tcp_sock {
  inet_connection_sock inet_conn;
  tcp_options_received rx_opt;
  uint64_t tcp_mstamp;
  uint32_t tsoffset;
  uint32_t rcv_nxt;
  uint32_t snd_una;
  uint32_t write_seq;
  uint32_t rcv_tstamp;
  uint32_t max_window;
  uint64_t bytes_acked;
};
struct tcp_request_sock {
  uint32_t snt_isn;
  uint32_t rcv_nxt;
};

#define SYNTICK_READ_KERNEL(member) (*__builtin_preserve_access_index(&(member)))

extern "C" __attribute__((section(".ksyms"))) int bpf_sk_assign_tcp_reqsk(
    __sk_buff* packet, sock* listener, syntick::kernel::ConnectionAttributes* attributes, int size);

namespace syntick::kernel {

// Cheap and unkeyed: only for uses in which a collision is harmless. The high bits are the best.
SYNTICK_INLINE uint32_t hash_client(const Flow& flow) {
  constexpr uint32_t kMultiplier = 0x9e37'79b1;  // Fibonacci hashing
  return (flow.source.words[3] * kMultiplier + flow.source_port) * kMultiplier;
}

// Returns a reference that release_socket() must drop: the connection of `flow`, else its listener.
SYNTICK_INLINE bpf_sock* find_socket(__sk_buff* packet, const Flow& flow) {
  bpf_sock_tuple tuple;
  const uint16_t source_port = __builtin_bswap16(flow.source_port);
  const uint16_t destination_port = __builtin_bswap16(flow.destination_port);
  const auto find = [&](uint64_t tuple_size) __attribute__((always_inline)) {
    return bpf::call_helper<BPF_FUNC_skc_lookup_tcp, bpf_sock*>(packet, &tuple, tuple_size,
                                                                int64_t{BPF_F_CURRENT_NETNS}, uint64_t{0});
  };
  if (flow.is_ipv4()) {
    tuple.ipv4 = {flow.source.words[3], flow.destination.words[3], source_port, destination_port};
    return find(sizeof(tuple.ipv4));
  }
  __builtin_memcpy(tuple.ipv6.saddr, flow.source.words, sizeof(Address));
  __builtin_memcpy(tuple.ipv6.daddr, flow.destination.words, sizeof(Address));
  tuple.ipv6.sport = source_port;
  tuple.ipv6.dport = destination_port;
  return find(sizeof(tuple.ipv6));
}

SYNTICK_INLINE void release_socket(bpf_sock* socket) { bpf::call_helper<BPF_FUNC_sk_release>(socket); }

// Null unless `socket` is a listener.
SYNTICK_INLINE sock* get_listener(bpf_sock* socket) {
  if (socket->state != BPF_TCP_LISTEN) return nullptr;
  return bpf::call_helper<BPF_FUNC_skc_to_tcp_sock, sock*>(socket);
}

// Linux accepts one connection beyond the backlog.
SYNTICK_INLINE bool is_accept_queue_full(const sock* listener) {
  return SYNTICK_READ_KERNEL(listener->sk_ack_backlog) > SYNTICK_READ_KERNEL(listener->sk_max_ack_backlog);
}

// The last quarter of the backlog is kept for cookies that are already issued.
SYNTICK_INLINE bool has_accept_queue_headroom(const sock* listener) {
  const uint32_t backlog = SYNTICK_READ_KERNEL(listener->sk_max_ack_backlog);
  return SYNTICK_READ_KERNEL(listener->sk_ack_backlog) <= backlog - backlog / 4;
}

// `socket` is not a listener.
SYNTICK_INLINE SocketSnapshot take_snapshot(bpf_sock* socket) {
  constexpr uint32_t kTimeWaitSlack = 1 << 12;
  if (const auto* full = bpf::call_helper<BPF_FUNC_skc_to_tcp_sock, tcp_sock*>(socket)) {
    // Linux's own limit for old acknowledgements (RFC 5961 section 5.2).
    const uint64_t acknowledged_size = SYNTICK_READ_KERNEL(full->bytes_acked);
    const uint32_t max_window = SYNTICK_READ_KERNEL(full->max_window);
    const uint32_t slack = acknowledged_size < max_window ? acknowledged_size : max_window;
    return {SYNTICK_READ_KERNEL(full->rcv_nxt), SYNTICK_READ_KERNEL(full->snd_una),
            SYNTICK_READ_KERNEL(full->write_seq), slack, SocketKind::kFull};
  }
  if (const auto* closed = bpf::call_helper<BPF_FUNC_skc_to_tcp_timewait_sock, sock_common*>(socket)) {
    const uint32_t send_limit = SYNTICK_READ_KERNEL(closed->skc_tw_snd_nxt);
    return {SYNTICK_READ_KERNEL(closed->skc_tw_rcv_nxt), send_limit, send_limit, kTimeWaitSlack,
            SocketKind::kTimeWait};
  }
  if (const auto* request = bpf::call_helper<BPF_FUNC_skc_to_tcp_request_sock, tcp_request_sock*>(socket)) {
    const uint32_t send_limit = SYNTICK_READ_KERNEL(request->snt_isn) + 1;
    return {SYNTICK_READ_KERNEL(request->rcv_nxt), send_limit, send_limit, 0, SocketKind::kRequest};
  }
  return {};
}

// Adds what a keepalive probe needs. Kept off the path of in-window segments.
SYNTICK_INLINE void add_probe_state(bpf_sock* socket, SocketSnapshot& snapshot) {
  const auto* full = bpf::call_helper<BPF_FUNC_skc_to_tcp_sock, tcp_sock*>(socket);
  if (full == nullptr) return;
  const uint32_t now = bpf::call_helper<BPF_FUNC_jiffies64, uint64_t>();
  const uint32_t last_ack_time = SYNTICK_READ_KERNEL(full->rcv_tstamp);
  const uint32_t last_data_time = SYNTICK_READ_KERNEL(full->inet_conn.icsk_ack.lrcvtime);
  const uint32_t last_time = is_before(last_ack_time, last_data_time) ? last_data_time : last_ack_time;
  snapshot.idle_jiffies = is_before(now, last_time) ? 0 : now - last_time;
  snapshot.has_timestamps = SYNTICK_READ_KERNEL(full->rx_opt.ts_recent_stamp) != 0;
  snapshot.timestamp_value =
      SYNTICK_READ_KERNEL(full->tcp_mstamp) / 1000 + SYNTICK_READ_KERNEL(full->tsoffset);
  snapshot.timestamp_echo = SYNTICK_READ_KERNEL(full->rx_opt.ts_recent);
}

// False if `segment` may belong to a newer connection on the tuple, whose cookie is uniformly random.
SYNTICK_INLINE bool is_in_window(const SocketSnapshot& socket, const Segment& segment) {
  constexpr uint32_t kSequenceSlack = 1 << 26;  // above any default receive buffer
  const uint32_t oldest = socket.send_unacknowledged - socket.acknowledgement_slack;
  return segment.acknowledgement - oldest <= socket.send_limit - oldest &&
         segment.sequence - (socket.receive_next - kSequenceSlack) <= 2 * kSequenceSlack;
}

}  // namespace syntick::kernel
