// Counts a worker's packets by service and kind.
#pragma once

#include <array>

#include "base/counter.hpp"
#include "packet/traffic.hpp"
#include "responder/byte_masks.hpp"
#include "responder/responder.hpp"

namespace syntick {

// One bit for each packet of a batch.
using PacketBits = std::array<uint64_t, kMaxBatchSize / kMaxChunkSize>;

// Written by one worker; any thread may read it.
class TrafficCounter {
 public:
  // `completions` are the segments that have completed a handshake.
  void count_batch(const BatchResult& result, uint32_t packet_count, const PacketBits& completions);
  void add_to_totals(TrafficCounts& totals) const;

 private:
  void count_packets(const uint8_t* service_indexes, uint64_t bits, TrafficKind kind);

  BasicTrafficCounts<Counter> counts_;
};

}  // namespace syntick
