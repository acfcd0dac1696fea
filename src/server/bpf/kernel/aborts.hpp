// Remembers the connections that this host has just reset. They leave no socket, unlike those that it closes.
#pragma once

#include "server/bpf/kernel/socket_window.hpp"
#include "server/bpf/packet/client_hash.hpp"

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
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, RecentAborts, 1> recent_aborts{};

SYNTICK_INLINE RecentAbort* find_recent_abort(uint32_t flow_hash) {
  RecentAborts* table = bpf::find_value(recent_aborts, 0);
  return table == nullptr ? nullptr : &table->entries[flow_hash >> (32 - RecentAborts::kIndexBitCount)];
}

// `flow` is from the client, and `connection` is its tcp_sock.
SYNTICK_INLINE void store_abort(const Flow& flow, const auto* connection) {
  if (RecentAbort* entry = find_recent_abort(hash_client(flow)))
    *entry = {hash_client(flow), get_window(connection)};
}

SYNTICK_INLINE bool follows_abort(const Segment& segment) {
  const RecentAbort* entry = find_recent_abort(hash_client(segment.flow));
  return entry != nullptr && entry->flow_hash == hash_client(segment.flow) && entry->window.contains(segment);
}

}  // namespace syntick::server
