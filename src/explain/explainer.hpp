// What a node would do with each packet of a capture, and why.
#pragma once

#include <memory>
#include <set>

#include "explain/capture.hpp"
#include "explain/diagnosis.hpp"
#include "packet/service_set.hpp"

namespace syntick {

using FlowKey = std::array<uint8_t, sizeof(Flow)>;

// Relative to the services.
enum class Direction : uint8_t { kNone, kInbound, kOutbound };

struct Explanation {
  std::optional<Segment> segment{};  // if the packet is TCP
  Direction direction = Direction::kNone;
  // reply, pass or drop; outbound for a packet from a service; unknown if its headers were not captured
  std::string_view verdict;
  std::string_view reason;
  std::optional<Diagnosis> cookie{};  // of a possible completion, or of a service's SYN-ACK

  bool is_dropped() const { return verdict == "drop"; }
};

class Explainer {
 public:
  Explainer(Keyring keyring, const ServiceSet& services);

  // Call in capture order: the segments that follow a valid completion are not diagnosed again.
  Explanation explain_packet(const CapturedPacket& captured);

 private:
  Outcome get_outcome(PacketView packet, int64_t unix_time_ms);
  Explanation explain_outbound(const Segment& segment, int64_t unix_time_ms);

  ServiceSet services_;
  Responder responder_;
  CookieDiagnoser diagnoser_;
  std::unique_ptr<BatchResult> result_ = std::make_unique<BatchResult>();
  std::set<FlowKey> completed_flows_;
};

}  // namespace syntick
