// Decides which completions a server holds, and when it submits each to admission again.
#pragma once

#include <optional>

#include "admission/held_segment_table.hpp"
#include "admission/replay_set.hpp"

namespace syntick {

// A client that waits for a greeting sends its completion once. So the server holds a copy, and submits that
// until the replay set has its result. A completion that finds no room is dropped, as with Linux's cookies.
class HeldCompletions {
 public:
  static constexpr int64_t kRetryIntervalMs = 300;
  // Linux keeps a half-open connection for 63 s, and its own cookies are valid for 60 s at least.
  static constexpr int64_t kMaxHoldMs = 60'000;

  // Keeps references to both storages, and takes over their segments. Times are monotonic.
  HeldCompletions(const ReplaySet& replay_set, HeldSegments& storage, HeldSegments& overflow_storage,
                  const SipKey& hash_key)
      : replay_set_(replay_set), table_(storage, overflow_storage, hash_key) {}

  // A tuple holds one segment. Another cookie or another kind of reason starts over. Null without room.
  HeldSegment* hold_segment(const Deferral& deferral, int64_t now_ms);
  // For kServerFull and kFirewallDropped. Returns that reason, or kRefused.
  Reason hold_blocked_completion(const Deferral& deferral, int64_t now_ms);
  // For kTupleInUse. The submissions time the rounds of its Challenge.
  void hold_challenged_completion(const Deferral& deferral, int64_t now_ms);

  // The server submits the segment again as a bare ACK, or may reset its client if the reason is kRefused.
  // Call it until it returns nothing.
  std::optional<Deferral> pop_due_segment(const LiveKeys& keys, int64_t now_ms);
  std::optional<int64_t> get_next_due_ms() const { return table_.get_next_due_ms(); }

  HeldSegment* find_segment(const Flow& flow) { return table_.find_segment(flow); }
  // True if `segment` repeats a held completion whose cookie was valid.
  bool is_held_as_valid(const Segment& segment);
  // For such a segment once its key has expired. Only a submission can open its connection then.
  void resume_submissions(const Segment& segment) { find_segment(segment.flow)->has_data = false; }
  // The tuple's held segment, if any, is not submitted again.
  void cancel_hold(const Flow& flow) {
    if (HeldSegment* held = find_segment(flow)) held->is_finished = true;
  }
  // True from the end of the tuple's hold until its entry is erased.
  bool has_hold_ended(const Flow& flow) {
    const HeldSegment* held = find_segment(flow);
    return held != nullptr && held->is_finished;
  }

 private:
  bool is_obsolete(const HeldSegment& held, int64_t now_ms) const;
  int64_t compute_due_ms(const HeldSegment& held, int64_t now_ms) const;

  ReplaySet replay_set_;
  HeldSegmentTable table_;
  std::map<uint64_t, int64_t> overload_end_ms_;  // by the hash of the destination
};

}  // namespace syntick
