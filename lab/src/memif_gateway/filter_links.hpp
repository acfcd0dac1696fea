// What the memif gateway's threads share: the filters' rings, and which filters the router uses.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "filter/dpdk/queue_layout.hpp"
#include "gateway/node_frames.hpp"
#include "memif/receiver.hpp"
#include "memif/server.hpp"

namespace syntick::lab {

// The rings of one filter process. Each sender and each receiver belongs to one thread.
struct FilterLink {
  explicit FilterLink(std::unique_ptr<MemifConnection> accepted) : connection(std::move(accepted)) {
    constexpr LinkAddresses kAddresses{.filter = kNodeMac, .router = kDefaultGatewayMac};
    for (const MemifRing& ring : connection->rings_to_client) senders.emplace_back(ring, kAddresses);
    for (const MemifRing& ring : connection->rings_from_client) receivers.emplace_back(ring, kAddresses);
  }

  std::unique_ptr<MemifConnection> connection;
  std::deque<MemifSender> senders;  // by ring
  std::deque<MemifReceiver> receivers;
};

struct FilterLinks {
  FilterLinks(QueueLayout queue_layout, uint32_t filter_count) : layout(queue_layout), links(filter_count) {}

  // Where the emulated flow rule puts a segment without the SYN flag.
  uint16_t get_segment_ring(uint16_t worker_index) const {
    return layout.is_steered ? layout.get_first_segment_queue() + worker_index : worker_index;
  }

  QueueLayout layout;
  // By filter: null until it connects. A dead filter's rings stay, and fill up.
  std::deque<std::atomic<FilterLink*>> links;
  std::atomic<uint64_t> path_mask = 0;  // bit i: the router sends to filter i
};

}  // namespace syntick::lab
