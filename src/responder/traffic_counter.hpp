// Counts a worker's packets by service and kind.
#pragma once

#include "base/counter.hpp"
#include "packet/traffic.hpp"
#include "responder/byte_masks.hpp"
#include "responder/responder.hpp"

namespace syntick {

// Written by one worker; any thread may read it.
class TrafficCounter {
 public:
  // Leaves out handshakes. A node that `has_connections` counts the kSegment packets itself.
  void count_batch(const BatchResult& result, uint32_t packet_count, bool has_connections);
  void add_count(uint8_t service_index, TrafficKind kind, uint64_t count = 1) {
    counts_.get_count(service_index, kind).add(count);
  }
  void add_to_totals(TrafficCounts& totals) const;

 private:
  void count_packets(const uint8_t* service_indexes, uint64_t bits, TrafficKind kind);

  BasicTrafficCounts<Counter> counts_;
};

}  // namespace syntick
