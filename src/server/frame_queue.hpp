// Reads batches of Ethernet frames that the steering program has queued.
#pragma once

#include <array>
#include <vector>

#include "node/worker_context.hpp"
#include "packet/ethernet.hpp"
#include "responder/responder.hpp"
#include "server/programs.hpp"
#include "server/ring_reader.hpp"

namespace syntick::kernel {

class FrameQueue {
 public:
  static constexpr uint32_t kBatchSize = 64;
  static constexpr int64_t kMaxWaitNs = 100 * kNanosecondsPerMillisecond;

  FrameQueue(const Programs& programs, uint32_t queue_index);

  // The IP packets of the next frames, valid until the next call. Each is preceded by its Ethernet header.
  std::span<const PacketView> read_batch();
  const FrameHeader& get_header(size_t index) const { return headers_[index]; }
  // Call when read_batch() returned nothing. Returns after about kMaxWaitNs at the latest.
  void wait_for_frames(WorkerContext& context);

 private:
  bool append_record(std::span<const uint8_t> record);

  RingReader reader_;
  PollingFlag& polling_;
  int64_t last_wait_ns_ = 0;
  int64_t frame_count_since_wait_ = 0;
  std::vector<uint8_t> storage_;
  size_t storage_size_ = 0;
  std::array<PacketView, kBatchSize> packets_{};
  std::array<FrameHeader, kBatchSize> headers_{};
  uint32_t packet_count_ = 0;
};

using EthernetHeader = std::array<uint8_t, kEthernetHeaderSize>;

// `packet` is from FrameQueue::read_batch().
inline EthernetHeader get_ethernet_header(PacketView packet) {
  return load_raw<EthernetHeader>(packet.data - kEthernetHeaderSize);
}

}  // namespace syntick::kernel
