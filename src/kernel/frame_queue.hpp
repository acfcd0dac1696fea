// Reads batches of Ethernet frames that the steering program has queued.
#pragma once

#include <array>
#include <vector>

#include "bpf/server_abi.hpp"
#include "filter/responder.hpp"
#include "kernel/ring_reader.hpp"
#include "packet/ethernet.hpp"

namespace syntick::kernel {

class FrameQueue {
 public:
  static constexpr uint32_t kBatchSize = 64;

  explicit FrameQueue(int descriptor);

  // The IP packets of the next frames, valid until the next call. Each is preceded by its Ethernet header.
  std::span<const PacketView> read_batch();
  const FrameHeader& get_header(size_t index) const { return headers_[index]; }
  int get_descriptor() const { return reader_.get_descriptor(); }

 private:
  bool append_record(std::span<const uint8_t> record);

  RingReader reader_;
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
