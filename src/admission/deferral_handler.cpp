#include "admission/deferral_handler.hpp"

#include <algorithm>
#include <utility>

namespace syntick {
namespace {

constexpr uint32_t kMinProbeCount = 3;
// Linux keeps a connection's last receive time in ticks of up to this length.
constexpr int64_t kReceiveTimeErrorMs = 10;
// Most of the search budget is reserved for repeats, so that an ACK flood cannot starve dead sessions.
constexpr uint32_t kFirstSearchDivisor = 64;
constexpr int64_t kOwnHandshakeLifetimeMs = 1000;

// Measured in journal/dead-session-search.md.
uint32_t get_default_search_hash_rate(const Responder& responder) {
  if (responder.get_instruction_set() == InstructionSet::kAvx512) return 160'000'000;
  return responder.get_instruction_set() == InstructionSet::kAvx2 ? 60'000'000 : 20'000'000;
}

int32_t get_max_announced_window(const LiveKeys& keys) {
  uint16_t window = 0;
  for (const SlotKey& key : std::span(keys.keys, keys.count)) window = std::max(window, key.server.window);
  return window;
}

}  // namespace

DeferralHandler::DeferralHandler(const DeferralHandlerConfig& config, const Responder& responder)
    : responder_(responder), hash_key_(config.hash_key) {
  const uint32_t rate = config.max_search_hash_rate.value_or(get_default_search_hash_rate(responder));
  const auto burst_size = static_cast<uint32_t>(uint64_t{rate} * config.search_burst_ms / 1000);
  first_search_limit_ = {rate / kFirstSearchDivisor, burst_size};
  repeat_search_limit_ = {rate - rate / kFirstSearchDivisor, burst_size};
}

DeferralHandler::Result DeferralHandler::handle_segment(const Deferral& deferral, const LiveKeys& keys,
                                                        int64_t now_ms) {
  if (deferral.reason == Reason::kUnknownSegment) return {handle_unknown_segment(deferral, keys, now_ms)};
  if (deferral.reason == Reason::kTupleInUse) return probe_connection(deferral, now_ms);
  // A client with data retransmits it. Opened without, its connection would occupy the application until
  // then.
  if (HeldSegment* held = hold_segment(deferral, now_ms)) held->is_finished |= !is_bare_ack(deferral.segment);
  return {deferral.reason};
}

std::optional<Deferral> DeferralHandler::pop_due_segment(int64_t now_ms) {
  while (!due_times_.empty() && due_times_.front().first <= now_ms) {
    const uint64_t key = due_times_.front().second;
    due_times_.pop_front();
    HeldSegment& held = held_segments_.at(key);
    if (!std::exchange(held.is_renewed, false) || held.is_finished) {
      held_segments_.erase(key);
      continue;
    }
    due_times_.emplace_back(now_ms + kRetryIntervalMs, key);
    return held.deferral;
  }
  return std::nullopt;
}

std::optional<int64_t> DeferralHandler::get_next_due_ms() const {
  return due_times_.empty() ? std::nullopt : std::optional(due_times_.front().first);
}

DeferralHandler::HeldSegment* DeferralHandler::find_held_segment(const Segment& segment) {
  const auto entry = held_segments_.find(hash_flow(hash_key_, segment.flow, 0));
  return entry == held_segments_.end() ? nullptr : &entry->second;
}

// A tuple holds one segment. Another cookie or another reason starts over.
DeferralHandler::HeldSegment* DeferralHandler::hold_segment(const Deferral& deferral, int64_t now_ms) {
  HeldSegment* held = find_held_segment(deferral.segment);
  if (held == nullptr) {
    if (held_segments_.size() == kMaxHeldCount) return nullptr;
    const uint64_t key = hash_flow(hash_key_, deferral.segment.flow, 0);
    due_times_.emplace_back(now_ms + kRetryIntervalMs, key);
    return &held_segments_.emplace(key, HeldSegment{deferral, now_ms}).first->second;
  }
  if (held->deferral.segment.acknowledgement != deferral.segment.acknowledgement ||
      held->deferral.reason != deferral.reason) {
    *held = {deferral, now_ms};
  }
  held->is_renewed = true;
  return held;
}

// The old connection yields only if its peer ignores several keepalives.
DeferralHandler::Result DeferralHandler::probe_connection(const Deferral& deferral, int64_t now_ms) {
  HeldSegment* held = hold_segment(deferral, now_ms);
  if (held == nullptr) return {Reason::kProbePending};
  held->is_finished |= deferral.last_receive_ms > held->start_ms + kReceiveTimeErrorMs;
  if (held->is_finished) return {Reason::kProbePending};

  // A resubmission may come slightly less than an interval after the probe that the last one caused.
  const bool is_last_probe_old = now_ms - held->last_probe_ms >= kRetryIntervalMs - kRetryIntervalMs / 6;
  if (now_ms - held->start_ms >= kMinSilenceMs &&
      held->probe_count - (is_last_probe_old ? 0 : 1) >= kMinProbeCount) {
    held->is_finished = true;
    return {Reason::kReplacedAbandoned};
  }
  if (held->probe_count != 0 && !is_last_probe_old) return {Reason::kProbePending};
  held->last_probe_ms = now_ms;
  return {held->probe_count++ == 0 ? Reason::kProbeStarted : Reason::kProbePending, true};
}

// A client that has only the SYN-ACK can send from offset -1 (a keepalive) to the end of the announced
// window.
Reason DeferralHandler::handle_unknown_segment(const Deferral& deferral, const LiveKeys& keys,
                                               int64_t now_ms) {
  if (keys.count == 0) return Reason::kNoKeyring;
  const Segment& segment = deferral.segment;
  const int32_t first_offset = -1;
  const int32_t last_offset = get_max_announced_window(keys) + 1;
  const uint32_t hash_count = keys.count * static_cast<uint32_t>(last_offset - first_offset + 1);
  count_suspected_handshake(deferral, now_ms);

  HeldSegment* held = find_held_segment(segment);
  if (held != nullptr && !held->is_finished && held->deferral.reason == Reason::kUnknownSegment &&
      held->deferral.segment.acknowledgement == segment.acknowledgement) {
    held->is_renewed = true;
    if (now_ms - held->start_ms < kKeyGraceMs) return Reason::kAwaitingKey;
    held->is_finished = true;  // its search was charged when it was held
  } else {
    const bool is_charged = deferral.retransmission.is_repeat
                                ? repeat_search_bucket_.take_tokens(repeat_search_limit_, now_ms, hash_count)
                                : first_search_bucket_.take_tokens(first_search_limit_, now_ms, hash_count);
    if (!is_charged) {
      return deferral.retransmission.is_stream_head ? Reason::kDeadSession : Reason::kSearchBudgetExhausted;
    }
    if (held == nullptr && may_lack_key(deferral.retransmission, now_ms)) {
      // Half of the table stays free for genuine completions.
      if (held_segments_.size() >= kMaxHeldCount / 2) return Reason::kSearchBudgetExhausted;
      hold_segment(deferral, now_ms);
      return Reason::kAwaitingKey;
    }
  }
  search_count_.add();
  return responder_.search_cookie(keys, segment, first_offset, last_offset) ? Reason::kEarlySegment
                                                                            : Reason::kDeadSession;
}

void DeferralHandler::count_suspected_handshake(const Deferral& deferral, int64_t now_ms) {
  constexpr uint32_t kMaxCount = 64;
  if (now_ms >= suspicion_end_ms_) suspected_handshake_count_ = 0;
  if (!deferral.retransmission.began_bare || is_bare_ack(deferral.segment) ||
      deferral.retransmission.is_stream_head)
    return;
  suspected_handshake_count_ = std::min(suspected_handshake_count_ + 1, kMaxCount);
  suspicion_end_ms_ = now_ms + kKeyGraceMs;
}

// A completion under a key that has not arrived yet differs from a forgotten session only in how it begins.
// Each segment that follows a bare ACK with data also lets one wait whose bare ACK may have been lost. So a
// few sessions that look like handshakes do not delay the resets of thousands.
bool DeferralHandler::may_lack_key(const RetransmissionRecord& retransmission, int64_t now_ms) {
  if (own_handshake_ms_ && now_ms - *own_handshake_ms_ < kOwnHandshakeLifetimeMs) return false;
  if (retransmission.is_stream_head) return false;
  if (retransmission.began_bare) return true;
  if (suspected_handshake_count_ == 0) return false;
  --suspected_handshake_count_;
  return true;
}

}  // namespace syntick
