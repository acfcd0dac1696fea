#include "server/frame_queue.hpp"

#include <atomic>
#include <cstring>
#include <utility>

#include "packet/parse.hpp"

namespace syntick::kernel {
namespace {

// A queue is polled while it gets more than one frame in this time.
constexpr int64_t kPollIntervalNs = 400'000;
constexpr size_t kStorageSize = 4 * size_t{kMaxFrameSize};

// After GRO, or from a veth or virtio peer with checksum offload, the TCP checksum field holds only the sum
// of the pseudo-header. A corrupt packet has that value no more often than it has a valid checksum.
void finish_offloaded_checksum(uint8_t* data, uint32_t size) {
  constexpr uint32_t kChecksumOffset = 16;
  IpHeader header;
  if (parse_ip_header(data, data + size, header) != ParseStatus::kOk || header.total_size > size) return;
  const uint32_t tcp_size = header.total_size - header.header_size;
  if (tcp_size < kTcpHeaderSize) return;
  uint8_t* tcp = data + header.header_size;
  const uint16_t partial_sum =
      ~finish_checksum(sum_pseudo_header({header.source, header.destination, 0, 0}, tcp_size));
  if (load_raw<uint16_t>(tcp + kChecksumOffset) == partial_sum) {
    store_raw(tcp + kChecksumOffset, finish_checksum(sum_bytes(tcp, tcp_size)));
  }
}

}  // namespace

FrameQueue::FrameQueue(const Programs& programs, uint32_t queue_index)
    : reader_(programs.get_queue(queue_index),
              [this](std::span<const uint8_t> record) { return append_record(record); }),
      polling_(programs.get_state().polling[queue_index]),
      storage_(kStorageSize + kPacketReadSize) {}

std::span<const PacketView> FrameQueue::read_batch() {
  packet_count_ = 0;
  storage_size_ = 0;
  reader_.read_records();
  frame_count_since_wait_ += packet_count_;
  return {packets_.data(), packet_count_};
}

void FrameQueue::wait_for_frames(WorkerContext& context) {
  const int64_t now_ns = get_monotonic_ns();
  const bool is_busy = std::exchange(frame_count_since_wait_, 0) * kPollIntervalNs >
                       now_ns - std::exchange(last_wait_ns_, now_ns);
  const bool was_polling = std::atomic_ref(polling_.is_set).exchange(is_busy) != 0;
  if (is_busy) {
    context.wait_for_input(std::span<const int>(), kPollIntervalNs);
  } else {
    // The BPF program may have read the flag just before it was cleared.
    context.wait_for_input(reader_.get_descriptor(), was_polling ? kPollIntervalNs : kMaxWaitNs);
  }
}

bool FrameQueue::append_record(std::span<const uint8_t> record) {
  const std::span<const uint8_t> frame = record.subspan(sizeof(FrameHeader));
  uint8_t* copy = storage_.data() + storage_size_;
  std::memcpy(copy, frame.data(), frame.size());
  storage_size_ += frame.size();

  const auto packet_size = static_cast<uint32_t>(frame.size() - kEthernetHeaderSize);
  finish_offloaded_checksum(copy + kEthernetHeaderSize, packet_size);
  std::memcpy(&headers_[packet_count_], record.data(), sizeof(FrameHeader));
  packets_[packet_count_] = {copy + kEthernetHeaderSize, packet_size};
  return ++packet_count_ < kBatchSize && storage_size_ + kMaxFrameSize <= kStorageSize;
}

}  // namespace syntick::kernel
