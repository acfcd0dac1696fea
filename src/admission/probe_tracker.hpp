// Finds out whether a connection is abandoned when a new handshake completes on its tuple.
#pragma once

#include <optional>
#include <vector>

#include "packet/segment.hpp"

namespace syntick {

class ProbeTracker {
 public:
  static constexpr int64_t kProbeIntervalMs = 300;
  static constexpr int64_t kMinSilenceMs = 1000;
  static constexpr uint32_t kMinProbeCount = 3;

  enum class Status : uint8_t {
    kStarted,  // the caller sends the first probe
    kPending,
    kAbandoned,
  };

  ProbeTracker();

  // Records a valid completion that is outside the window of the connection on its tuple, which received
  // its last in-window segment at `last_receive_ms`.
  Status observe_completion(const Segment& completion, int64_t last_receive_ms, int64_t now_ms);
  // The flow of a connection whose next probe is due. The probe counts as sent.
  std::optional<Flow> pop_due_probe(int64_t now_ms);
  bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    Flow flow;
    uint32_t sequence;
    uint32_t acknowledgement;
    uint32_t probe_count;
    int64_t start_ms;
    int64_t last_probe_ms;
  };

  // Searched linearly: an entry needs a genuine cookie for a tuple that is in use, which is rare.
  std::vector<Entry> entries_;
};

}  // namespace syntick
