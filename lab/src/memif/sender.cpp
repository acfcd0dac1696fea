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
  const uint32_t copy_count = forger.get_plan().sent_twice ? 2 : 1;
  for (uint32_t remaining_count = count; remaining_count != 0;) {
    const uint32_t size = std::min((remaining_count + copy_count - 1) / copy_count, kMaxWriteCount);
    const uint64_t seed = random.draw_bits();
    for (uint32_t index = 0; index < copy_count && remaining_count != 0; ++index) {
      const uint32_t write_count = std::min(size, remaining_count);
      write_batch(forger, Random(seed), write_count);
      remaining_count -= write_count;
    }
  }
  return count;
}

// `random` and the local copies stay in registers, although the stores to the frames may alias anything.
void MemifSender::write_batch(const PacketForger& forger, Random random, uint32_t count) {
  const MemifRing ring = ring_;
  const uint32_t tail = tail_;
  for (uint32_t index = 0; index < count; index += 2 * MemifRing::kDescriptorsPerLine)
    prefetch_line_pair(&ring.get_descriptor(tail + index));
  uint8_t* frames[kMaxWriteCount + kWritePrefetchDistance];
  const auto list_frames = [&] {
    ring.list_buffers(tail, count, frames);
    std::fill_n(frames + count, kWritePrefetchDistance, frames[count - 1]);
    std::for_each_n(frames, kWritePrefetchDistance, prefetch_line_pair);
  };
  const auto finish_frame = [&](uint32_t index, uint32_t size) {
    prefetch_line_pair(frames[index + kWritePrefetchDistance]);
    MemifDescriptor& descriptor = ring.get_descriptor(tail + index);
    descriptor.size = size;
    descriptor.flags = 0;
  };

  std::array<ForgedPacket, kForgeBatchSize> packets;
  if (forger.has_random_tuples()) {
    const uint32_t template_count = (count + kFramesPerTemplate - 1) / kFramesPerTemplate;
    forger.forge_distinct_packets(random.draw_bits(), std::span(packets).first(template_count));
    list_frames();
    std::array<FrameTemplate, kMaxWriteCount / kFramesPerTemplate> templates;
    for (uint32_t index = 0; index < template_count; ++index)
      templates[index].assign(link_header_, packets[index], forger);
    for (uint32_t index = 0; index < count; ++index) {
      const uint64_t bits = random.draw_bits();
      finish_frame(index, templates[(bits >> 48) * template_count >> 16].write_frame(bits, frames[index]));
    }
  } else {
    list_frames();
    for (uint32_t first = 0; first < count; first += kForgeBatchSize) {
      const uint32_t size = std::min<uint32_t>(count - first, kForgeBatchSize);
      forger.forge_distinct_packets(random.draw_bits(), std::span(packets).first(size));
      for (uint32_t index = first; index < first + size; ++index)
        finish_frame(index, write_forged_frame(link_header_, packets[index - first], frames[index]));
    }
  }
  free_count_ -= count;
  ring.publish_tail(tail_ += count);
}

}  // namespace syntick::lab
