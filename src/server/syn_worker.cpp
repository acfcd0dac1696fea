#include "server/syn_worker.hpp"

namespace syntick::kernel {

SynWorker::SynWorker(const Programs& programs, uint32_t worker_index, uint32_t interface_index,
                     const Responder& responder, const KeyReader& key_reader)
    : queue_(programs, kFirstSynQueue + worker_index),
      sender_(interface_index),
      responder_(responder),
      key_reader_(key_reader) {}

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
  responder_.process_batch(packets, keys, kMaxBatchSize, result_);
  for (uint32_t index = 0; index < packets.size(); ++index) {
    outcome_counts_[static_cast<size_t>(result_.outcomes[index])].add();
    if (result_.outcomes[index] == Outcome::kSynAnswered) {
      sender_.add_reply(get_ethernet_header(packets[index]), result_.get_reply(index));
    }
  }
  send_failure_count_.add(sender_.flush());
}

}  // namespace syntick::kernel
