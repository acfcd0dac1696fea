#include "explain/connections.hpp"

#include <bit>

namespace syntick {
namespace {

using enum HandshakeResult;

bool has_valid_cookie(const Explanation& explanation) {
  return explanation.cookie && explanation.cookie->status == CookieStatus::kValid;
}

HandshakeResult get_inbound_result(const Segment& segment, const Explanation& explanation,
                                   HandshakeResult previous) {
  if ((segment.flags & kSyn) != 0) return explanation.is_dropped() ? kSynDropped : kSynUnanswered;
  if (has_valid_cookie(explanation)) return kCompletionUnanswered;
  // After an invalid SYN-ACK the issuer is the cause, and without a SYN this is an older session.
  const bool expects_valid_cookie = previous == kSynUnanswered || previous == kNoCompletion;
  return explanation.cookie && expects_valid_cookie ? kInvalidCompletion : previous;
}

HandshakeResult get_outbound_result(const Segment& segment, const Explanation& explanation,
                                    HandshakeResult previous) {
  if ((segment.flags & kSyn) != 0) return has_valid_cookie(explanation) ? kNoCompletion : kInvalidSynAck;
  if (previous == kNoHandshake) return previous;
  if ((segment.flags & kRst) == 0) return previous >= kInvalidSynAck ? kEstablished : previous;
  // An invalid cookie explains its reset.
  return previous == kInvalidSynAck || previous == kInvalidCompletion ? previous : kReset;
}

}  // namespace

std::string_view get_name(HandshakeResult result) {
  constexpr std::array<std::string_view, 9> kNames = {
      "no_handshake",       "syn_dropped",           "syn_unanswered", "invalid_syn_ack", "no_completion",
      "invalid_completion", "completion_unanswered", "reset",          "established"};
  return kNames.at(static_cast<size_t>(result));
}

void ConnectionTracker::add_packet(uint64_t frame_number, const Explanation& explanation) {
  if (!explanation.segment || explanation.direction == Direction::kNone) return;
  const Segment& segment = *explanation.segment;
  const bool is_outbound = explanation.direction == Direction::kOutbound;
  ConnectionSummary& summary = find_or_add_summary(frame_number, segment, is_outbound);
  const HandshakeResult result =
      (is_outbound ? get_outbound_result : get_inbound_result)(segment, explanation, summary.result);
  if (result <= summary.result) return;
  summary.result = result;
  summary.drop_reason = result == kSynDropped ? explanation.reason : "";
  if (explanation.cookie) summary.cookie = explanation.cookie;
}

ConnectionSummary& ConnectionTracker::find_or_add_summary(uint64_t frame_number, const Segment& segment,
                                                          bool is_outbound) {
  const Flow flow = is_outbound ? segment.flow.get_reverse() : segment.flow;
  const auto initial_sequence =
      !is_outbound && (segment.flags & kSyn) != 0 ? std::optional(segment.sequence) : std::nullopt;
  const auto [entry, is_new_tuple] = summary_indexes_.try_emplace(std::bit_cast<FlowKey>(flow));
  if (is_new_tuple || (initial_sequence && initial_sequence != summaries_[entry->second].initial_sequence)) {
    entry->second = summaries_.size();
    summaries_.push_back({flow, frame_number, initial_sequence});
  }
  return summaries_[entry->second];
}

}  // namespace syntick
