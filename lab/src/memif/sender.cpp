#include "memif/sender.hpp"

#include <algorithm>
#include <array>
#include <cstring>

namespace syntick::lab {
namespace {

constexpr uint32_t kWritePrefetchDistance = 12;

// __builtin_prefetch() would need -mprfchw. CPUs without the instruction ignore it.
SYNTICK_INLINE void prefetch_for_write(const void* address) {
  asm volatile("prefetchw (%0)" : : "r"(address));
}

}  // namespace

MemifSender::MemifSender(const MemifRing& ring, LinkAddresses addresses)
    : ring_(ring), tail_(ring.header->tail) {
  store_mac_address(link_header_, addresses.filter);
  store_mac_address(link_header_ + kMacAddressSize, addresses.router);
}

uint32_t MemifSender::count_free_slots(uint32_t expected_count) {
  if (free_count_ < expected_count) free_count_ = ring_.count_slots(tail_);
  return free_count_;
}

bool MemifSender::send_frame(std::span<const uint8_t> frame) {
  MemifDescriptor& descriptor = ring_.get_descriptor(tail_);
  if (count_free_slots(1) == 0 || frame.size() > descriptor.size) return false;
  std::ranges::copy(frame, ring_.get_buffer(tail_));
  descriptor.flags = 0;
  descriptor.size = frame.size();
  --free_count_;
  ring_.publish_tail(++tail_);
  return true;
}

uint32_t MemifSender::send_flood(const PacketForger& forger, Random& random, uint32_t count) {
  count = std::min(count, count_free_slots(count + kWritePrefetchDistance));
  if (count == 0) return 0;
  std::array<ForgedPacket, kForgeBatchSize> packets;
  for (uint32_t first = 0; first < count; first += kForgeBatchSize) {
    const std::span batch = std::span(packets).first(std::min<size_t>(count - first, kForgeBatchSize));
    const uint32_t end = std::min<uint32_t>(batch.size() + kWritePrefetchDistance, free_count_);
    for (uint32_t index = 0; index < end; index += MemifRing::kDescriptorsPerLine)
      prefetch_for_write(&ring_.get_descriptor(tail_ + index));
    forger.forge_packets(random.draw_bits(), batch);
    write_packets(batch);
  }
  ring_.publish_tail(tail_);
  return count;
}

void MemifSender::write_packets(std::span<const ForgedPacket> packets) {
  // Local copies, which the stores to the frames cannot alias.
  const MemifRing ring = ring_;
  const uint32_t end = tail_ + free_count_;
  uint32_t slot = tail_;
  for (const ForgedPacket& packet : packets) {
    if (end - slot > kWritePrefetchDistance) {
      const uint8_t* later_frame = ring.get_buffer(slot + kWritePrefetchDistance);
      prefetch_for_write(later_frame);
      prefetch_for_write(later_frame + 64);
    }
    uint8_t* frame = ring.get_buffer(slot);
    const uint32_t ipv6_mask = 0 - (packet.bytes[0] >> 5 & 1U);
    std::memcpy(frame, link_header_, sizeof(link_header_));
    store_be16(frame + 2 * kMacAddressSize, kEtherTypeIpv4 ^ ((kEtherTypeIpv4 ^ kEtherTypeIpv6) & ipv6_mask));
    std::memcpy(frame + kEthernetHeaderSize, packet.bytes.data(), packet.bytes.size());
    MemifDescriptor& descriptor = ring.get_descriptor(slot++);
    descriptor.flags = 0;
    descriptor.size = kEthernetHeaderSize + packet.size;
  }
  tail_ = slot;
  free_count_ = end - slot;
}

}  // namespace syntick::lab
