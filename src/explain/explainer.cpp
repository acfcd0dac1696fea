#include "explain/explainer.hpp"

#include <bit>

#include "packet/parse.hpp"

namespace syntick {
namespace {

std::string_view get_verdict_name(Outcome outcome) {
  constexpr std::array<std::string_view, 3> kNames = {"reply", "pass", "drop"};
  return kNames.at(static_cast<size_t>(get_verdict(outcome)));
}

}  // namespace

Explainer::Explainer(Keyring keyring, const ServiceSet& services)
    : services_(services), responder_(services), diagnoser_(std::move(keyring), responder_) {}

Explanation Explainer::explain_packet(const CapturedPacket& captured) {
  if (!captured.has_all_headers) return {.verdict = "unknown", .reason = "headers_not_captured"};
  const int64_t unix_time_ms = captured.unix_time_us / 1000;
  Segment segment;
  const ParseStatus status = parse_segment(captured.packet, segment);
  if (status == ParseStatus::kOk && services_.contains(segment.flow.source, segment.flow.source_port) &&
      !services_.contains_address(segment.flow.destination)) {
    return explain_outbound(segment, unix_time_ms);
  }

  const Outcome outcome = get_outcome(captured.packet, unix_time_ms);
  Explanation explanation = {.verdict = get_verdict_name(outcome),
                             .reason = kOutcomeNames[static_cast<size_t>(outcome)]};
  if (status == ParseStatus::kOk || status == ParseStatus::kBadOptions) explanation.segment = segment;
  if (outcome != Outcome::kOtherTraffic) explanation.direction = Direction::kInbound;
  // A capture on a Windows client has no checksums yet, so a bad one is diagnosed too.
  if (status != ParseStatus::kOk || (get_verdict(outcome) != Verdict::kReply &&
                                     outcome != Outcome::kSegment && outcome != Outcome::kBadChecksum)) {
    return explanation;
  }
  const auto flow_key = std::bit_cast<FlowKey>(segment.flow);
  if (segment.is_syn()) completed_flows_.erase(flow_key);
  if (segment.is_completion_candidate() && !completed_flows_.contains(flow_key)) {
    explanation.cookie = diagnoser_.diagnose_completion(segment, unix_time_ms);
    if (explanation.cookie->status == CookieStatus::kValid) completed_flows_.insert(flow_key);
  }
  return explanation;
}

Outcome Explainer::get_outcome(PacketView packet, int64_t unix_time_ms) {
  if (packet.size == 0) return Outcome::kOtherTraffic;
  responder_.process_batch({&packet, 1}, diagnoser_.get_live_keys(unix_time_ms), 1, *result_);
  // Only a flood of them exceeds the rate at which a filter passes them.
  return result_->outcomes[0] == Outcome::kMssTooSmall ? Outcome::kSmallMss : result_->outcomes[0];
}

// A SYN-ACK is diagnosed as the completion that it asks for, which shows whether its issuer has the right key
// and time.
Explanation Explainer::explain_outbound(const Segment& segment, int64_t unix_time_ms) {
  Explanation explanation = {
      .segment = segment, .direction = Direction::kOutbound, .verdict = "outbound", .reason = "segment"};
  if ((segment.flags & kRst) != 0) {
    explanation.reason = "reset";
  } else if ((segment.flags & kSyn) != 0) {
    explanation.reason = "syn_ack";
    explanation.cookie = diagnoser_.diagnose_completion(make_completion(segment), unix_time_ms);
  }
  return explanation;
}

}  // namespace syntick
