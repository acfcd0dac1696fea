// Samples the batches of one user-space worker. Never allocates.
#pragma once

#include <algorithm>
#include <cstring>
#include <span>

#include "sample/ring.hpp"

namespace syntick {

class BatchSampler {
 public:
  // `ring` must outlive the sampler, which does nothing without one.
  void set_ring(SampleRing& ring) { ring_ = &ring; }

  // Takes at most one of the IP `packets`.
  void sample_batch(std::span<const PacketView> packets, uint64_t monotonic_ns) {
    if (ring_ == nullptr) return;
    const uint32_t weight = std::max(ring_->interval.load(), static_cast<uint32_t>(packets.size()));
    const uint32_t index = SampleRing::select_index(SampleRing::advance_phase(phase_), weight);
    if (index < packets.size()) [[unlikely]]
      write_record(packets[index], monotonic_ns, weight);
  }

 private:
  [[gnu::noinline]] void write_record(PacketView packet, uint64_t monotonic_ns, uint32_t weight) {
    const uint32_t size = std::min(packet.size, SampleRecord::kMaxSize);
    uint64_t words[SampleRecord::kMaxSize / 8]{};
    std::memcpy(words, packet.data, size);
    const uint64_t index = ring_->start_record(monotonic_ns, weight, size);
    SampleRecord& record = ring_->get_record(index);
    for (size_t offset = 0; offset < std::size(words); ++offset) record.words[offset].store(words[offset]);
    record.set_tag(index + 1);
  }

  SampleRing* ring_ = nullptr;
  uint32_t phase_ = 0;
};

}  // namespace syntick
