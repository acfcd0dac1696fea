// Follows each connection of a capture through its handshake, to tell where it stopped.
#pragma once

#include <map>
#include <vector>

#include "explain/explainer.hpp"

namespace syntick {

// In the order of a handshake. A connection has the last result that any of its packets reached.
enum class HandshakeResult : uint8_t {
  kNoHandshake,
  kSynDropped,
  kSynUnanswered,
  kInvalidSynAck,
  kNoCompletion,
  kInvalidCompletion,
  kCompletionUnanswered,
  kReset,
  kEstablished,
};

std::string_view get_name(HandshakeResult result);

struct ConnectionSummary {
  Flow flow;  // from the client
  uint64_t first_frame_number = 0;
  std::optional<uint32_t> initial_sequence{};  // the client's
  HandshakeResult result = HandshakeResult::kNoHandshake;
  std::string_view drop_reason{};     // for kSynDropped
  std::optional<Diagnosis> cookie{};  // the last one that advanced the result
};

class ConnectionTracker {
 public:
  // Call in capture order. Ignores packets that are not to or from a service.
  void add_packet(uint64_t frame_number, const Explanation& explanation);

  const std::vector<ConnectionSummary>& get_summaries() const { return summaries_; }

 private:
  ConnectionSummary& find_or_add_summary(uint64_t frame_number, const Segment& segment, bool is_outbound);

  std::vector<ConnectionSummary> summaries_;
  std::map<FlowKey, size_t> summary_indexes_;  // of each tuple's latest connection
};

}  // namespace syntick
