// Fills one of a filter's receive rings. For one thread.
#pragma once

#include <span>

#include "flood/packet_forger.hpp"
#include "memif/ring.hpp"
#include "packet/ethernet.hpp"

namespace syntick::lab {

struct LinkAddresses {
  MacAddress filter;
  MacAddress router;
};

class alignas(64) MemifSender {
 public:
  MemifSender(const MemifRing& ring, LinkAddresses addresses);

  uint32_t get_capacity() const { return ring_.mask + 1; }
  // Reads the client's cache line only if fewer than `expected_count` slots are known to be free.
  uint32_t count_free_slots(uint32_t expected_count);

  // Copies a whole Ethernet frame. Returns false if the ring is full, or its buffers are too small.
  bool send_frame(std::span<const uint8_t> frame);

  // Forges and sends as many of `count` frames as the ring has room for, and returns their number.
  uint32_t send_flood(const PacketForger& forger, Random& random, uint32_t count);

 private:
  void write_batch(const PacketForger& forger, Random random, uint32_t count);

  MemifRing ring_;
  uint8_t link_header_[16]{};
  uint32_t tail_ = 0;
  uint32_t free_count_ = 0;
};

}  // namespace syntick::lab
