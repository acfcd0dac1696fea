#include "server/completion/upcall_worker.hpp"

#include <bpf/bpf.h>

#include "admission/random_key.hpp"
#include "lease/lease_access.hpp"
#include "server/host/requirements.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kMaxSleepMs = 250;
// Arrival times are rounded down, so a hold would otherwise end early by up to this.
constexpr int64_t kClockResolutionMs = 1;
constexpr uint32_t kMaxUpcallBatchSize = 64;
constexpr int64_t kWorkerPollIntervalMs = 10;
// Lets 8,000 forgotten sessions queue for a search at once.
constexpr uint32_t kSearchBurstMs = 2500;
constexpr size_t kMaxDroppedAckCount = 8192;

}  // namespace

UpcallWorker::UpcallWorker(const Programs& programs, const Injector& injector, const KeyReader& key_reader,
                           const directory::Directory& directory)
    : programs_(programs),
      injector_(injector),
      directory_(directory),
      expired_keys_map_(programs.get_object().get_map_descriptor("expired_keys")),
      key_reader_(key_reader),
      responder_(ServiceSet{}),
      deferral_handler_({.hash_key = generate_random_key(), .search_burst_ms = kSearchBurstMs}, responder_,
                        programs.get_replay_set(), programs.get_held_segments(),
                        programs.get_overflow_segments()),
      queue_(programs.get_upcall_queue(),
             [this](std::span<const uint8_t> record) {
               handle_upcall(*reinterpret_cast<const Deferral*>(record.data()));
               return ++batch_size_ < kMaxUpcallBatchSize;
             }),
      repeater_(programs.get_object().get_map_descriptor("repeats"),
                [this](const Deferral& deferral) {
                  if (is_settled(deferral)) return false;
                  inject_segment(deferral, Stage::kArrived);
                  return true;
                }),
      former_keys_(programs.get_key_histories()),
      dropped_acks_(kMaxDroppedAckCount),
      filter_evidence_(std::atomic_ref(programs.get_state().heartbeat_ms).load() != 0) {
  update_keys(get_boot_time_ms());  // before this process replaces its predecessor's lease
}

void UpcallWorker::update_keys(int64_t now_ms) {
  keys_ = read_leased_keys(programs_.get_state().leases, now_ms);
  former_keys_.update_keys(keys_, now_ms);
}

void UpcallWorker::run(WorkerContext& context) {
  SharedState& state = programs_.get_state();
  bool has_keyring = false;
  while (context.continue_running()) {
    // A lease that an earlier process wrote may lack the key of a segment that would be reset.
    has_keyring = has_keyring || key_reader_.get_live_keys(get_unix_time_ms()).count != 0;
    const int64_t now_ms = get_boot_time_ms();
    // After a long pause, this thread may resume before the lease is renewed.
    if (!has_keyring || read_leased_keys(state.leases, now_ms).count == 0) {
      update_keys(now_ms);
      context.wait_for_timeout(kWorkerPollIntervalMs * kNanosecondsPerMillisecond);
      continue;
    }
    if (std::atomic_ref(state.heartbeat_ms).exchange(now_ms, std::memory_order_relaxed) != now_ms)
      track_own_handshakes(now_ms);
    const LiveKeys previous_keys = keys_;
    update_keys(now_ms);
    batch_size_ = 0;
    queue_.read_records();
    if (keys_ != previous_keys) submit_dropped_completions(now_ms);
    const int64_t repeat_due_ms =
        directory_.has_peers() ? repeater_.repeat_completions(directory_.is_complete(), now_ms) : INT64_MAX;
    // In the order of urgency.
    if (batch_size_ == kMaxUpcallBatchSize || submit_due_segments(now_ms) || run_search(now_ms)) continue;
    const int64_t timeout_ms =
        std::min({deferral_handler_.get_next_due_ms().value_or(INT64_MAX) - (now_ms - kClockResolutionMs),
                  repeat_due_ms - now_ms, searches_.is_empty() ? kMaxSleepMs : kWorkerPollIntervalMs});
    context.wait_for_input(queue_.get_descriptor(), timeout_ms * kNanosecondsPerMillisecond);
  }
}

// A completion that was valid on arrival stays so while it is held.
void UpcallWorker::provide_expired_key(const Deferral& deferral, int64_t now_ms) {
  constexpr int64_t kLifetimeMs = 1000;
  const Segment completion = deferral.make_public_segment();
  if (Handshake handshake; validate_completion(keys_, completion, handshake)) return;
  const SlotKey* key = former_keys_.find_expired_key(completion);
  if (key == nullptr) return;
  const uint64_t fingerprint = compute_replay_fingerprint(programs_.get_state().hash_key, deferral.segment);
  const ExpiredKey value{*key, now_ms + kLifetimeMs};
  if (bpf_map_update_elem(expired_keys_map_, &fingerprint, &value, BPF_ANY) != 0)
    injection_failure_count_.add();
}

// A client that waits for a greeting, and whose ACK was lost, sends only keepalives. So does an idle session
// that has moved, which only the directory can rule out. Waiting for a repeat gives a forger no second guess.
bool UpcallWorker::complete_before_keepalive(Deferral deferral) {
  if ((deferral.reason != Reason::kUnknownSegment && deferral.reason != Reason::kOutsideWindow) ||
      !deferral.retransmission.is_repeat || deferral.segment.payload_size > 1 || !directory_.is_complete())
    return false;
  ++deferral.segment.sequence;
  if (Handshake handshake; !validate_completion(keys_, deferral.make_public_segment(), handshake) ||
                           is_settled(deferral) || held_completions_.is_held_as_valid(deferral.segment))
    return false;
  inject_segment(deferral, Stage::kArrived);
  return true;
}

void UpcallWorker::handle_upcall(const Deferral& deferral) {
  if (complete_before_keepalive(deferral)) return;
  if (deferral.reason == Reason::kUnknownSegment && held_completions_.is_held_as_valid(deferral.segment) &&
      former_keys_.find_expired_key(deferral.make_public_segment()) != nullptr) {
    return held_completions_.resume_submissions(deferral.segment);
  }
  // The program saw it before update_keys() had recorded the revocation, and will now refuse it.
  if (deferral.reason == Reason::kOutsideWindow && former_keys_.is_revoked(deferral.make_public_segment()))
    return inject_segment(deferral, Stage::kResubmit);
  const Reason reason = deferral_handler_.handle_segment(deferral, keys_, get_boot_time_ms());
  for (uint32_t count = 0; reason == Reason::kTupleInUse && count < deferral.get_challenge_count(); ++count)
    inject_segment(deferral, Stage::kChallenge);
  // A full conntrack table drops a SYN as a ban does, but its client must not be forgotten without a reply.
  if (reason == Reason::kFirewallDropped && is_bare_ack(deferral.segment) &&
      held_completions_.has_hold_ended(deferral.segment.flow) && is_conntrack_table_full()) {
    return apply_decision(deferral, Reason::kRefused);
  }
  // A revoked or expired completion needs no search, and a client that waits for a greeting never repeats it.
  if ((reason == Reason::kUnknownSegment || reason == Reason::kSearchBudgetExhausted) &&
      is_bare_ack(deferral.segment) && former_keys_.has_key(deferral.make_public_segment())) {
    return apply_decision(deferral, Reason::kDeadSession);
  }
  if (reason != Reason::kUnknownSegment) return apply_decision(deferral, reason);
  if (searches_.push_segment(deferral)) return;
  apply_decision(deferral, deferral.retransmission.is_stream_head ? Reason::kDeadSession
                                                                  : Reason::kSearchBudgetExhausted);
}

void UpcallWorker::submit_segment(const Deferral& deferral, int64_t now_ms) {
  if (deferral.reason != Reason::kUnknownSegment) provide_expired_key(deferral, now_ms);
  inject_segment(deferral, deferral.reason == Reason::kRefused ? Stage::kRefuse : Stage::kResubmit);
}

// Returns whether more may be due. Batches keep the results from overflowing the upcall queue.
bool UpcallWorker::submit_due_segments(int64_t now_ms) {
  for (uint32_t count = 0; count < kMaxUpcallBatchSize; ++count) {
    const std::optional<Deferral> due = held_completions_.pop_due_segment(keys_, now_ms - kClockResolutionMs);
    if (!due) return false;
    submit_segment(*due, now_ms);
  }
  return true;
}

bool UpcallWorker::is_settled(const Deferral& deferral) const {
  const ReplaySet records = programs_.get_replay_set();
  return records.contains(deferral.segment) || records.contains(deferral.segment, kAttempted);
}

bool UpcallWorker::detect_ack_flood(int64_t now_ms) {
  constexpr int64_t kSampleIntervalMs = 100;
  constexpr uint64_t kMinFloodRate = 50'000;
  if (now_ms - flood_sample_ms_ >= kSampleIntervalMs) {
    const uint64_t count = programs_.sum_counts(&CpuCounts::invalid_completions);
    const uint64_t elapsed_ms = now_ms - std::exchange(flood_sample_ms_, now_ms);
    is_flooded_ =
        1000 * (count - std::exchange(invalid_completion_count_, count)) > kMinFloodRate * elapsed_ms;
  }
  return is_flooded_;
}

// Returns whether one has run. A heavy flood's first transmissions are nearly all forged, so they wait until
// it needs the CPU no longer.
bool UpcallWorker::run_search(int64_t now_ms) {
  if (detect_ack_flood(now_ms) && !searches_.has_repeats()) return false;
  const std::optional<Deferral> deferral = searches_.pop_segment(now_ms);
  if (!deferral) return false;
  const int64_t start_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  apply_decision(*deferral, deferral_handler_.search_segment(*deferral, keys_));
  searches_.charge_time(*deferral, now_ms, read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_ns);
  return true;
}

void UpcallWorker::apply_decision(const Deferral& deferral, Reason reason) {
  if (reason == Reason::kSearchBudgetExhausted && is_bare_ack(deferral.segment))
    dropped_acks_[dropped_ack_count_++ % kMaxDroppedAckCount] = deferral;
  // The program counts these.
  if (reason == deferral.reason) return;
  if (reason == Reason::kRefused) return inject_segment(deferral, Stage::kRefuse);

  decision_counts_[static_cast<size_t>(reason)].add();
  if (reason != Reason::kDeadSession) return;
  // Both stages repeat the lookup, so neither resets a live connection. Linux also applies the firewall,
  // which may drop the completion of a handshake that it has not seen.
  inject_segment(deferral,
                 former_keys_.is_revoked(deferral.make_public_segment()) ? Stage::kRefuse : Stage::kDeliver);
}

// In an ACK flood, a completion whose key is about to arrive may not be held.
void UpcallWorker::submit_dropped_completions(int64_t now_ms) {
  for (Deferral& deferral : dropped_acks_) {
    Handshake handshake;
    if (deferral.reason == Reason::kUnknownSegment && now_ms - deferral.time_ms < kKeyGraceMs &&
        validate_completion(keys_, deferral.make_public_segment(), handshake)) {
      inject_segment(std::exchange(deferral, {}), Stage::kResubmit);
    }
  }
}

void UpcallWorker::track_own_handshakes(int64_t now_ms) {
  const uint64_t connection_count = programs_.sum_counts(&CpuCounts::cookie_connections);
  const uint64_t cookie_count = programs_.sum_counts(
      [](CpuCounts& counts) -> auto& { return counts.outcomes[static_cast<size_t>(Outcome::kSynAnswered)]; });
  // Health checks reach a server directly, even behind a filter.
  const bool is_behind_filter = filter_evidence_.update_counts(cookie_count, connection_count, now_ms);
  const uint64_t count = programs_.sum_counts(&CpuCounts::linux_connections) + cookie_count;
  if (std::exchange(own_handshake_count_, count) != count && !is_behind_filter)
    deferral_handler_.record_own_handshake(now_ms);
}

void UpcallWorker::inject_segment(const Deferral& deferral, Stage stage) {
  if (!injector_.inject_bare_ack(deferral, stage)) injection_failure_count_.add();
}

}  // namespace syntick::server
