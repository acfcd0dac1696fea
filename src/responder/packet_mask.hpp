// One bit for each packet of a batch.
#pragma once

#include "responder/byte_masks.hpp"
#include "responder/responder.hpp"

namespace syntick {

struct PacketMask {
  uint64_t chunks[kMaxBatchSize / kMaxChunkSize]{};

  // Sets the bits for which test(index) is 1. Nothing branches on a result, so the cache misses overlap.
  static SYNTICK_INLINE PacketMask test_packets(uint32_t packet_count, auto test) {
    PacketMask mask;
    for (uint32_t first = 0; first < packet_count; first += kMaxChunkSize) {
      uint64_t bits = 0;
      for (uint32_t index = std::min(first + kMaxChunkSize, packet_count); index-- != first;)
        bits = 2 * bits + test(index);
      mask.chunks[first / kMaxChunkSize] = bits;
    }
    return mask;
  }

  SYNTICK_INLINE void add_packet(uint32_t index, bool is_added) {
    chunks[index / kMaxChunkSize] |= uint64_t{is_added} << index % kMaxChunkSize;
  }
  SYNTICK_INLINE bool has_packet(uint32_t index) const {
    return (chunks[index / kMaxChunkSize] >> index % kMaxChunkSize & 1) != 0;
  }
  SYNTICK_INLINE void visit_packets(auto visit) const {
    for (uint32_t chunk = 0; chunk < std::size(chunks); ++chunk)
      visit_bits(chunks[chunk], chunk * kMaxChunkSize, visit);
  }
};

}  // namespace syntick
