// One filter worker's decision about segments, as docs/screening.md defines it. Has no socket or clock, and
// never allocates.
#pragma once

#include "base/counter.hpp"
#include "responder/responder.hpp"
#include "screen/screening_state.hpp"

namespace syntick {

// Why a segment passed.
enum class PassReason : uint8_t { kSession, kHandshake, kBudget, kNoFlood, kIncomplete };
inline constexpr uint32_t kPassReasonCount = 5;
inline constexpr const char* kPassReasonNames[kPassReasonCount] = {"session", "handshake", "budget",
                                                                   "no_flood", "incomplete"};

class SegmentScreen {
 public:
  // In a flood, one in this many unknown segments passes, up to a rate: one that repeats costs its server a
  // search of 0.45 ms. No session depends on this budget.
  static constexpr uint32_t kBudgetInterval = 256;
  static constexpr uint32_t kMaxBudgetRate = 250;

  explicit SegmentScreen(InstructionSet instruction_set) : instruction_set_(instruction_set) {}

  // `state` must outlive the screen.
  void set_state(ScreeningState& state) { state_ = &state; }
  // See Responder::set_prefetch_queue().
  void set_prefetch_queue(PrefetchQueue* queue) { prefetch_queue_ = queue; }

  // Finding keepalives takes one more hash for each key. A worker omits that while its queue of segments is
  // backlogged, so that it costs only idle time (journal/screening.md).
  void set_backlogged(bool is_backlogged) { is_backlogged_ = is_backlogged; }

  // Turns the batch's forged kSegment packets into kScreened ones, and remembers the SYNs that pass. While it
  // screens, it keeps `standby` answering. Returns false, having done nothing, without `peer`. Otherwise it
  // sets `completions` as Responder::count_completions() would.
  bool screen_batch(std::span<const PacketView> packets, const LiveKeys& keys, uint64_t now_ns,
                    Standby& standby, BatchResult& result, CompletionCounts& completions);

  // Any thread may call it.
  uint64_t get_passed_count(PassReason reason) const {
    return passed_counts_[static_cast<size_t>(reason)].get();
  }

 private:
  struct Batch;

  void count_passed(PassReason reason, uint32_t count) {
    passed_counts_[static_cast<size_t>(reason)].add(count);
  }
  void limit_unknown_segments(Batch& batch, Standby& standby);

  InstructionSet instruction_set_;
  ScreeningState* state_ = nullptr;
  PrefetchQueue* prefetch_queue_ = nullptr;
  bool is_backlogged_ = false;
  uint32_t budget_position_ = 0;  // among the next unknown segments, of the one that passes
  Counter passed_counts_[kPassReasonCount];
};

}  // namespace syntick
