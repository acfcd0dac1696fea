// What a node would do with each packet of a capture, and why.
#pragma once

#include <memory>
#include <set>

#include "explain/capture.hpp"
#include "explain/diagnosis.hpp"

namespace syntick {

struct Explanation {
  std::optional<Segment> segment{};  // if the packet is TCP
  std::string_view verdict;          // reply, pass or drop; outbound for a packet from a service
  std::string_view reason;
  std::optional<Diagnosis> cookie{};  // of a possible completion, or of a service's SYN-ACK
};

class Explainer {
 public:
  Explainer(Keyring keyring, const ServiceSet& services);

  // Call in capture order: the segments that follow a valid completion are not diagnosed again.
  Explanation explain_packet(const CapturedPacket& captured);

 private:
  using FlowKey = std::array<uint8_t, sizeof(Flow)>;

  Outcome get_outcome(const CapturedPacket& captured, int64_t unix_time_ms);
  Explanation explain_outbound(const Segment& segment, int64_t unix_time_ms);

  ServiceSet services_;
  Responder responder_;
  CookieDiagnoser diagnoser_;
  std::unique_ptr<BatchResult> result_ = std::make_unique<BatchResult>();
  std::set<FlowKey> completed_flows_;
};

}  // namespace syntick
