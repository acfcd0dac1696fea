#include "kernel/syn_worker.hpp"

#include <net/if.h>

namespace syntick::kernel {

constexpr uint32_t kFrameCount = 1024;

static std::string get_interface_name(uint32_t index) {
  char name[IFNAMSIZ];
  return if_indextoname(index, name);
}

SynWorker::SynWorker(const Programs& programs, uint32_t worker_index, uint32_t interface_index,
                     const Responder& responder, const KeyReader& key_reader)
    : queue_(programs.get_syn_queue(worker_index), programs.get_state().syn_polling[worker_index]),
      socket_({.interface_name = get_interface_name(interface_index),
               .queue_index = worker_index,
               .frame_count = kFrameCount,
               .transmit_ring_size = kFrameCount}),
      responder_(responder),
      key_reader_(key_reader) {
  for (uint64_t index = 0; index < kFrameCount; ++index) free_frames_.push_back(index * 2048);
}

void SynWorker::run(WorkerContext& context) {
  while (context.continue_running()) {
    const LiveKeys& keys = key_reader_.get_live_keys(get_unix_time_ms());
    if (keys.count == 0) {
      context.wait_for_input(std::span<const int>(), kKeyPollIntervalNs);
    } else if (const std::span<const PacketView> packets = queue_.read_batch(); !packets.empty()) {
      answer_batch(packets, keys);
    } else {
      queue_.wait_for_frames(context);
    }
  }
}

void SynWorker::answer_batch(std::span<const PacketView> packets, const LiveKeys& keys) {
  uint64_t offsets[256];
  for (const uint64_t offset : socket_.collect_sent_frames(offsets)) free_frames_.push_back(offset);
  xdp_desc frames[FrameQueue::kBatchSize];
  size_t frame_count = 0;
  responder_.process_batch(packets, keys, kMaxBatchSize, result_);
  for (uint32_t index = 0; index < packets.size(); ++index) {
    outcome_counts_[static_cast<size_t>(result_.outcomes[index])].add();
    if (result_.outcomes[index] == Outcome::kSynAnswered) {
      if (free_frames_.empty()) continue;
      const PacketView reply = result_.get_reply(index);
      frames[frame_count++] = {free_frames_.back(), kEthernetHeaderSize + reply.size, 0};
      uint8_t* frame = socket_.get_frame(free_frames_.back());
      free_frames_.pop_back();
      store_raw(frame, get_ethernet_header(packets[index]));
      swap_mac_addresses(frame);
      std::copy_n(reply.data, reply.size, frame + kEthernetHeaderSize);
    }
  }
  socket_.queue_frames({frames, frame_count});
  socket_.flush_frames();
}

}  // namespace syntick::kernel
