// Remembers how marked replies leave the host. A socket knows neither the mark that netfilter gives its
// packets, nor the route that this selects.
#pragma once

#include "server/bpf/packet/client_hash.hpp"
#include "server/bpf/packet/context.hpp"

namespace syntick::server {

// Direct-mapped. After a collision an entry has another client's route, which is usually the same.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, SocketRoute, 1 << 16> marked_routes{};
SYNTICK_BPF_PERSISTENT(marked_routes);

SYNTICK_INLINE SocketRoute* find_marked_route(const Flow& flow) {
  return find_value(marked_routes, hash_client(flow) >> 16);
}

SYNTICK_INLINE void store_marked_route(const Flow& flow, SocketRoute route) {
  SocketRoute* entry = find_marked_route(flow);
  if (entry != nullptr && (entry->interface_index != route.interface_index || entry->mark != route.mark))
    *entry = route;
}

}  // namespace syntick::server
