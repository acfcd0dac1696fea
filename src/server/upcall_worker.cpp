#include "server/upcall_worker.hpp"

#include "admission/random_key.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kMaxSleepMs = 250;
constexpr uint32_t kMaxUpcallBatchSize = 64;
// A completion may have waited for a restart. Its client has given up long before this.
constexpr int64_t kMaxUpcallAgeMs = 60'000;
// An old report of a connection's silence would miss its answers since.
constexpr int64_t kMaxProbeAgeMs = 200;
// The thread has nothing more urgent to do, so 8,000 forgotten sessions are searched at once.
constexpr uint32_t kSearchBurstMs = 2500;

}  // namespace

UpcallWorker::UpcallWorker(const Programs& programs, const Injector& injector, const KeyReader& key_reader)
    : programs_(programs),
      injector_(injector),
      key_reader_(key_reader),
      responder_(ServiceSet{}),
      deferral_handler_({.hash_key = generate_random_key(), .search_burst_ms = kSearchBurstMs}, responder_),
      queue_(programs.get_upcall_queue(), [this](std::span<const uint8_t> record) {
        handle_upcall(*reinterpret_cast<const Upcall*>(record.data()));
        return ++batch_size_ < kMaxUpcallBatchSize;
      }) {}

void UpcallWorker::run(WorkerContext& context) {
  SharedState& state = programs_.get_state();
  while (context.continue_running()) {
    if (key_reader_.get_live_keys(get_unix_time_ms()).count == 0) {
      context.wait_for_input(std::span<const int>(), kMaxSleepMs * kNanosecondsPerMillisecond);
      continue;
    }
    const int64_t now_ms = get_boot_time_ms();
    std::atomic_ref(state.heartbeat_ms).store(now_ms, std::memory_order_relaxed);
    track_own_handshakes(now_ms);
    batch_size_ = 0;
    queue_.read_records();
    // Only with an empty queue, because a held segment lapses unless its last submission has come back.
    if (batch_size_ == kMaxUpcallBatchSize) continue;
    while (const std::optional<Deferral> held = deferral_handler_.pop_due_segment(now_ms)) {
      inject_segment(*held, Tag::kResubmit);
    }
    const std::optional<int64_t> due_ms = deferral_handler_.get_next_due_ms();
    const int64_t timeout_ms = std::min(due_ms.value_or(INT64_MAX) - now_ms, kMaxSleepMs);
    context.wait_for_input(queue_.get_descriptor(), timeout_ms * kNanosecondsPerMillisecond);
  }
}

void UpcallWorker::handle_upcall(const Upcall& upcall) {
  const int64_t now_ms = get_boot_time_ms();
  const Deferral& deferral = upcall.deferral;
  const bool is_probing = deferral.reason == Reason::kTupleInUse;
  if (now_ms - upcall.time_ms > (is_probing ? kMaxProbeAgeMs : kMaxUpcallAgeMs)) return;
  const DeferralHandler::Result result =
      deferral_handler_.handle_segment(deferral, key_reader_.get_live_keys(get_unix_time_ms()), now_ms);
  // The program has counted the former.
  if (result.reason != Reason::kServerFull) decision_counts_[static_cast<size_t>(result.reason)].add();
  if (result.is_probe_due) inject_segment(deferral, Tag::kProbe);
  if (result.reason == Reason::kReplacedAbandoned) inject_segment(deferral, Tag::kReplace);
  // Linux repeats the lookup and applies the firewall, so this never resets a live connection.
  if (result.reason == Reason::kDeadSession) inject_segment(deferral, Tag::kDeliver);
}

void UpcallWorker::track_own_handshakes(int64_t now_ms) {
  const uint64_t count = programs_.sum_counts([](CpuCounts& counts) -> auto& {
    return counts.linux_connections;
  }) + programs_.sum_counts([](CpuCounts& counts) -> auto& {
    return counts.outcomes[static_cast<size_t>(Outcome::kSynAnswered)];
  });
  if (std::exchange(own_handshake_count_, count) != count) deferral_handler_.record_own_handshake(now_ms);
}

void UpcallWorker::inject_segment(const Deferral& deferral, Tag tag) {
  if (!injector_.inject_bare_ack(deferral, tag)) injection_failure_count_.add();
}

}  // namespace syntick::server
