#include "admission/probe_tracker.hpp"

#include <algorithm>

namespace syntick {
namespace {

constexpr size_t kMaxEntryCount = 1024;
// A client that waits for a greeting repeats its completion only in answer to a probe, and at most every
// 500 ms (RFC 5961), so probing continues well past kMinSilenceMs.
constexpr uint32_t kMaxProbeCount = 8;
// Longer than the gap between a client's early retransmissions.
constexpr int64_t kEntryLifetimeMs = 10'000;

}  // namespace

ProbeTracker::ProbeTracker() { entries_.reserve(kMaxEntryCount); }

ProbeTracker::Status ProbeTracker::observe_completion(const Segment& completion, int64_t last_receive_ms,
                                                      int64_t now_ms) {
  const Entry new_entry{completion.flow, completion.sequence, completion.acknowledgement, 1, now_ms, now_ms};
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.sequence == completion.sequence &&
           candidate.acknowledgement == completion.acknowledgement && candidate.flow == completion.flow;
  });
  if (entry == entries_.end()) {
    if (entries_.size() == kMaxEntryCount) return Status::kPending;
    entries_.push_back(new_entry);
    return Status::kStarted;
  }
  if (last_receive_ms > entry->start_ms) {
    // The peer is alive. Starting over at most once per interval bounds the probe rate.
    if (now_ms - entry->last_probe_ms < kProbeIntervalMs && entry->probe_count == 1) return Status::kPending;
    *entry = new_entry;
    return Status::kStarted;
  }
  // The last of the required probes must have had an interval to be answered.
  const uint32_t elapsed_probe_count =
      entry->probe_count - (now_ms - entry->last_probe_ms < kProbeIntervalMs ? 1 : 0);
  if (now_ms - entry->start_ms < kMinSilenceMs || elapsed_probe_count < kMinProbeCount) {
    return Status::kPending;
  }
  entries_.erase(entry);
  return Status::kAbandoned;
}

std::optional<Flow> ProbeTracker::pop_due_probe(int64_t now_ms) {
  for (Entry& entry : entries_) {
    if (entry.probe_count < kMaxProbeCount && now_ms - entry.last_probe_ms >= kProbeIntervalMs) {
      ++entry.probe_count;
      entry.last_probe_ms = now_ms;
      return entry.flow;
    }
  }
  std::erase_if(entries_, [&](const Entry& entry) { return now_ms - entry.start_ms >= kEntryLifetimeMs; });
  return std::nullopt;
}

}  // namespace syntick
