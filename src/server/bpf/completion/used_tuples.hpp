// Probes a connection whose tuple a new handshake claims.
#pragma once

#include "server/bpf/completion/opening.hpp"
#include "server/bpf/completion/upcalls.hpp"

struct net_device___paths {
  int ifindex;
};
struct dst_entry___paths {
  net_device___paths* dev;
};
struct sock___paths {
  dst_entry___paths* sk_dst_cache;
};
struct sock_common___paths {
  int skc_bound_dev_if;
};

namespace syntick::server {

// The handshake's completion has met an open connection on its tuple.
inline constexpr uint32_t kTupleClaimedMark = 0xe000'0000;

// For a segment without a valid cookie. True if it follows a completion that waits for the tuple of `socket`.
// Conntrack would call it invalid, and a rule's RST would fit the new client. TCP itself discards a segment
// with such an acknowledgement, so the open connection loses nothing.
SYNTICK_INLINE bool follows_waiting_completion(const Segment& segment, const tcp_sock* socket) {
  return socket != nullptr && segment.is_completion_candidate() &&
         !get_window(socket).contains_acknowledgement(segment) &&
         test_handshake_mark(kTupleClaimedMark, false);
}

SYNTICK_INLINE int send_keepalive(__sk_buff* packet, const Context& context, const tcp_sock* socket) {
  make_keepalive(socket, context.scratch->segment.flow, context.scratch->output);
  return send_reply(packet);
}

// For the current packet, a valid completion. Returns the verdict.
SYNTICK_BPF_FUNCTION int send_client_keepalive(__sk_buff* packet) {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return kDrop;
  if (scratch->segment.options.timestamp_echo != 0) advance_ecn_echo(*scratch);
  const uint32_t echo = scratch->segment.options.timestamp_echo;
  make_client_keepalive(scratch->segment, echo != 0 ? echo : find_initial_timestamp(), scratch->output);
  return send_reply(packet);
}

// 0 without SO_BINDTODEVICE. The route names the member of a VRF.
SYNTICK_INLINE uint32_t get_bound_interface_index(const tcp_sock* socket) {
  const int index =
      SYNTICK_READ_KERNEL(reinterpret_cast<const sock_common___paths*>(socket)->skc_bound_dev_if);
  const auto* route = SYNTICK_READ_KERNEL(reinterpret_cast<const sock___paths*>(socket)->sk_dst_cache);
  if (index == 0 || route == nullptr) return index;
  const net_device___paths* device = SYNTICK_READ_KERNEL(route->dev);
  return SYNTICK_READ_KERNEL(device->ifindex);
}

// Of the paths that a connection may take, those by which send_reply() can send.
enum PathCoverage : int { kNoPath, kSomePaths, kEveryPath };

SYNTICK_BPF_FUNCTION int get_path_coverage(__sk_buff* packet, uint32_t bound_interface_index) {
  const Scratch* scratch = find_value(scratch_map, 0);
  const RouteTable* table = find_value(route_table, 0);
  if (scratch == nullptr || table == nullptr) return kNoPath;
  const Flow& flow = scratch->segment.flow;
  const RouteEntry& route = find_route(*table, flow.source, flow.is_ipv4());
  if (select_reply_path(packet, *scratch, *table, route).interface_index == 0) return kNoPath;
  const NextHop* next_hop = &route.next_hop;
  if (next_hop->has_unknown_alternative) return kSomePaths;
  for (uint32_t count = 0; count <= kMaxAlternativeCount; ++count) {
    if (bound_interface_index == 0 || bound_interface_index == next_hop->interface_index) return kEveryPath;
    next_hop =
        &table->entries[make_opaque<uint64_t>(next_hop->alternative_index) % kMaxNextHopCount].next_hop;
  }
  return kSomePaths;
}

// True if the timestamp of `segment` is not after the connection's latest, and close enough to be of its
// clock.
SYNTICK_INLINE bool precedes_connection(const Segment& segment, const tcp_sock* socket) {
  constexpr uint32_t kMaxAge = 1 << 20;  // 17 minutes at 1 kHz
  return segment.options.has_timestamps && SYNTICK_READ_KERNEL(socket->rx_opt.ts_recent_stamp) != 0 &&
         SYNTICK_READ_KERNEL(socket->rx_opt.ts_recent) - segment.options.timestamp_value < kMaxAge;
}

// For a completion whose tuple has a connection that has received nothing for `idle_ms`. Returns the verdict,
// which may be that of `send_probe()` or `replace_connection()`.
SYNTICK_INLINE int probe_used_tuple(__sk_buff* packet, const Context& context, uint64_t idle_ms,
                                    auto send_probe, auto replace_connection, bool is_earlier = false) {
  Scratch& scratch = *context.scratch;
  if (scratch.stage == Stage::kProbeClient) return send_client_keepalive(packet);
  Deferral& deferral = scratch.deferral;
  deferral.set_is_submission(!is_first_admission(scratch.stage));
  deferral.set_precedes_connection(is_earlier);
  deferral.last_receive_ms = scratch.now_ms - static_cast<int64_t>(idle_ms);
  bool is_abandoned = scratch.stage == Stage::kReplace;
  if (!is_abandoned && scratch.stage != Stage::kProbe) {
    // Also without a process: the next one finds it in the queue, and its client may never repeat it.
    const int verdict = defer_segment(packet, static_cast<uint32_t>(Reason::kTupleInUse));
    if (is_process_running(context)) return verdict;
    // Without the process's timer, each transmission of the new client becomes one probe.
    update_retransmission_record();
    const RetransmissionRecord& retransmission = deferral.retransmission;
    is_abandoned = retransmission.count == kMaxTransmissionCount &&
                   retransmission.age_ms >= kMinSilenceMs + kHistoryTickMs &&
                   idle_ms + kHistoryTickMs >= retransmission.age_ms;
    ++context.cpu_counts->decisions[static_cast<uint32_t>(is_abandoned ? Reason::kReplacedAbandoned
                                                                       : Reason::kProbePending)];
  }
  return is_abandoned ? replace_connection() : send_probe();
}

SYNTICK_INLINE int steer_used_tuple(__sk_buff* packet, const Context& context, const tcp_sock* socket,
                                    uint32_t reset_sequence) {
  test_handshake_mark(kTupleClaimedMark, true);
  const int coverage = get_path_coverage(packet, get_bound_interface_index(socket));
  // The silence of a peer that gets no keepalive proves nothing.
  const uint64_t idle_ms =
      coverage == kNoPath ? 0 : uint64_t{get_idle_jiffies(socket)} * context.configuration->jiffy_us / 1000;
  return probe_used_tuple(
      packet, context, idle_ms,
      [&]() __attribute__((always_inline)) { return send_keepalive(packet, context, socket); },
      [&]() __attribute__((always_inline)) {
        return coverage == kEveryPath ? discard_socket(packet, reset_sequence, false) : kMustRefuse;
      },
      precedes_connection(context.scratch->segment, socket));
}

}  // namespace syntick::server
