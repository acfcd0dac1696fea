// Remembers the connections that this host has just reset. They leave no socket, unlike those that it closes.
#pragma once

#include "server/bpf/backlog.hpp"
#include "server/bpf/sockets.hpp"

namespace syntick::server {

struct RecentAbort {
  uint32_t flow_hash;
  SocketWindow window;
};

// Direct-mapped. A race or a collision loses a record.
struct RecentAborts {
  static constexpr uint32_t kIndexBitCount = 15;

  RecentAbort entries[1 << kIndexBitCount];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, RecentAborts, 1> recent_aborts{};

SYNTICK_INLINE RecentAbort* find_recent_abort(uint32_t flow_hash) {
  RecentAborts* table = find_value(recent_aborts, 0);
  return table == nullptr ? nullptr : &table->entries[flow_hash >> (32 - RecentAborts::kIndexBitCount)];
}

// For an outgoing packet. All that a closed TCP socket sends is its RST.
SYNTICK_INLINE void record_abort(__sk_buff* packet) {
  constexpr uint32_t kIpv4Family = 2;
  bpf_sock* socket = packet->sk;
  if (socket == nullptr || socket->state != BPF_TCP_CLOSE) [[likely]]
    return;
  const tcp_sock* connection = get_full_socket(socket);
  if (connection == nullptr) return;
  Flow flow{};
  flow.source.words[3] =
      socket->family == kIpv4Family ? make_opaque(socket->dst_ip4) : make_opaque(socket->dst_ip6[3]);
  flow.source_port = __builtin_bswap16(socket->dst_port);
  if (RecentAbort* entry = find_recent_abort(hash_client(flow)))
    *entry = {hash_client(flow), get_window(connection)};
}

SYNTICK_INLINE bool follows_abort(const Segment& segment) {
  const RecentAbort* entry = find_recent_abort(hash_client(segment.flow));
  return entry != nullptr && entry->flow_hash == hash_client(segment.flow) && entry->window.contains(segment);
}

}  // namespace syntick::server
