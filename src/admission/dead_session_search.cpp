#include "admission/dead_session_search.hpp"

#include <algorithm>
#include <numeric>

namespace syntick {
namespace {

constexpr int32_t kFirstSearchOffset = -1;
// Most of the budget is reserved for repeats, so that an ACK flood cannot starve dead sessions.
constexpr uint32_t kFirstSearchDivisor = 64;

// Measured in journal/dead-session-search.md.
uint32_t get_default_search_hash_rate(const Responder& responder) {
  if (responder.get_instruction_set() == InstructionSet::kAvx512) return 160'000'000;
  return responder.get_instruction_set() == InstructionSet::kAvx2 ? 60'000'000 : 20'000'000;
}

int32_t get_last_search_offset(const LiveKeys& keys) {
  uint16_t window = 0;
  for (const SlotKey& key : std::span(keys.keys, keys.count)) window = std::max(window, key.server.window);
  return window + 1;
}

}  // namespace

DeadSessionSearch::DeadSessionSearch(const Responder& responder, const ReplaySet& replay_set,
                                     std::optional<uint32_t> max_hash_rate, uint32_t burst_ms)
    : responder_(responder), replay_set_(replay_set) {
  const uint32_t rate = max_hash_rate.value_or(get_default_search_hash_rate(responder));
  const auto burst_size = static_cast<uint32_t>(uint64_t{rate} * burst_ms / 1000);
  first_limit_ = {rate / kFirstSearchDivisor, burst_size};
  repeat_limit_ = {rate - rate / kFirstSearchDivisor, burst_size};
}

bool DeadSessionSearch::take_budget(const Deferral& deferral, const LiveKeys& keys, int64_t now_ms) {
  const uint32_t hash_count =
      keys.count * static_cast<uint32_t>(get_last_search_offset(keys) - kFirstSearchOffset + 1);
  return deferral.retransmission.is_repeat ? repeat_bucket_.take_tokens(repeat_limit_, now_ms, hash_count)
                                           : first_bucket_.take_tokens(first_limit_, now_ms, hash_count);
}

// A client that has only the SYN-ACK can send from offset -1 (a keepalive) to the end of the announced
// window.
Reason DeadSessionSearch::search_segment(const Deferral& deferral, const LiveKeys& keys) {
  search_count_.add();
  const Segment segment = deferral.make_public_segment();
  int32_t first_offset = kFirstSearchOffset;
  int32_t last_offset = get_last_search_offset(keys);
  if (!responder_.search_cookie(keys, segment, first_offset, last_offset)) return Reason::kDeadSession;

  // A connection that has ended before the server sent any data still acknowledges its cookie. A first
  // transmission may instead have overtaken a completion that has opened since.
  if (!deferral.retransmission.is_repeat) return Reason::kEarlySegment;
  while (first_offset < last_offset) {
    const int32_t middle_offset = std::midpoint(first_offset, last_offset);
    if (responder_.search_cookie(keys, segment, first_offset, middle_offset)) {
      last_offset = middle_offset;
    } else {
      first_offset = middle_offset + 1;
    }
  }
  // Its earlier bytes were acknowledged, so it had a connection, perhaps on another server. A new client may
  // retransmit its whole window, but hardly loses the first segment until its timer has backed off this far.
  constexpr uint32_t kMinBackoffMs = 3500;
  const RetransmissionRecord& retransmission = deferral.retransmission;
  if (retransmission.is_stream_head && retransmission.age_ms >= kMinBackoffMs && first_offset > 0)
    return Reason::kDeadSession;
  Segment completion = deferral.segment;
  completion.sequence -= first_offset;
  return replay_set_.contains(completion) ? Reason::kDeadSession : Reason::kEarlySegment;
}

}  // namespace syntick
