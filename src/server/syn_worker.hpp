// Answers the SYNs of one queue.
#pragma once

#include "keyring/reader.hpp"
#include "node/worker_context.hpp"
#include "server/programs.hpp"
#include "server/reply_sender.hpp"

namespace syntick::kernel {

// Without keys a worker leaves its queue untouched, and checks again after this time.
inline constexpr int64_t kKeyPollIntervalNs = 5 * kNanosecondsPerMillisecond;

class SynWorker {
 public:
  SynWorker(const Programs& programs, uint32_t worker_index, uint32_t interface_index,
            const Responder& responder, const KeyReader& key_reader);

  void run(WorkerContext& context);

  uint64_t get_outcome_count(Outcome outcome) const {
    return outcome_counts_[static_cast<size_t>(outcome)].get();
  }
  uint64_t get_send_failure_count() const { return send_failure_count_.get(); }

 private:
  void answer_batch(std::span<const PacketView> packets, const LiveKeys& keys);

  FrameQueue queue_;
  ReplySender sender_;
  const Responder& responder_;
  KeyReader key_reader_;
  BatchResult result_{};
  std::array<Counter, kOutcomeCount> outcome_counts_;
  Counter send_failure_count_;
};

}  // namespace syntick::kernel
