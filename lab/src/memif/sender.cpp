#include "memif/sender.hpp"

#include <algorithm>
#include <array>

#include "memif/frame_template.hpp"

namespace syntick::lab {
namespace {

constexpr uint32_t kWritePrefetchDistance = 8;
constexpr uint32_t kMaxWriteCount = 256;
constexpr uint32_t kFramesPerTemplate = 16;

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
  count = std::min(count, count_free_slots(count));
  const uint32_t batch_size = forger.has_random_tuples() ? kMaxWriteCount : kForgeBatchSize;
  for (uint32_t first = 0; first < count; first += batch_size)
    write_batch(forger, random, std::min(count - first, batch_size));
  if (count != 0) ring_.publish_tail(tail_);
  return count;
}

void MemifSender::write_batch(const PacketForger& forger, Random& shared_random, uint32_t count) {
  // Local copies, which the stores to the frames cannot alias.
  const MemifRing ring = ring_;
  const uint32_t tail = tail_;
  Random random(shared_random.draw_bits());
  for (uint32_t index = 0; index < count; index += 2 * MemifRing::kDescriptorsPerLine)
    prefetch_line_pair(&ring.get_descriptor(tail + index));

  const bool is_varied = forger.has_random_tuples();
  const uint32_t template_count = is_varied ? (count + kFramesPerTemplate - 1) / kFramesPerTemplate : count;
  std::array<ForgedPacket, kForgeBatchSize> packets;
  forger.forge_packets(random.draw_bits(), std::span(packets).first(template_count));
  uint8_t* frames[kMaxWriteCount + kWritePrefetchDistance];
  ring.list_buffers(tail, count, frames);
  std::fill_n(frames + count, kWritePrefetchDistance, frames[count - 1]);
  std::for_each_n(frames, kWritePrefetchDistance, prefetch_line_pair);
  std::array<FrameTemplate, kForgeBatchSize> templates;
  for (uint32_t index = 0; index < template_count; ++index)
    templates[index].assign(link_header_, packets[index], forger);

  for (uint32_t index = 0; index < count; ++index) {
    prefetch_line_pair(frames[index + kWritePrefetchDistance]);
    const uint64_t bits = random.draw_bits();
    const FrameTemplate& source = templates[is_varied ? (bits >> 48) * template_count >> 16 : index];
    MemifDescriptor& descriptor = ring.get_descriptor(tail + index);
    descriptor.size = source.write_frame(bits, frames[index]);
    descriptor.flags = 0;
  }
  tail_ += count;
  free_count_ -= count;
}

}  // namespace syntick::lab
