// Indexes held segments by tuple and by due time. Only the segments themselves outlive the process.
#pragma once

#include <map>
#include <optional>
#include <queue>
#include <vector>

#include "admission/held_segment.hpp"

namespace syntick {

class HeldSegmentTable {
 public:
  // Keeps a reference to `storage`. Its segments are due at once. `hash_key` is secret.
  HeldSegmentTable(HeldSegments& storage, const SipKey& hash_key);

  HeldSegment* find_segment(const Flow& flow);
  // The table must have no segment of the same flow. The storage must have room.
  HeldSegment& insert_segment(const HeldSegment& segment, int64_t due_ms);
  // Likewise, but outside the storage, so the segment ends with the process.
  HeldSegment& insert_overflow_segment(const HeldSegment& segment, int64_t due_ms);

  // The caller must schedule or erase the result.
  HeldSegment* pop_due_segment(int64_t now_ms);
  void schedule_segment(HeldSegment& segment, int64_t due_ms) { due_times_.emplace(due_ms, &segment); }
  void erase_segment(HeldSegment& segment);

  std::optional<int64_t> get_next_due_ms() const;
  uint32_t get_size() const { return static_cast<uint32_t>(segments_.size()); }
  uint32_t get_stored_count() const {
    return storage_.end_index - static_cast<uint32_t>(free_entries_.size());
  }
  // Counts each segment under the reason with which it was inserted.
  size_t get_overflow_count(Reason reason) { return overflow_entries_[reason].size(); }

 private:
  using DueTime = std::pair<int64_t, HeldSegment*>;

  HeldSegment& index_entry(HeldSegment& entry, int64_t due_ms);
  uint64_t compute_key(const Flow& flow) const { return hash_flow(hash_key_, flow, 0); }

  HeldSegments& storage_;
  SipKey hash_key_;
  std::map<uint64_t, HeldSegment*> segments_;
  std::vector<HeldSegment*> free_entries_;
  std::map<Reason, std::map<uint64_t, HeldSegment>> overflow_entries_;  // by key, like `segments_`
  std::priority_queue<DueTime, std::vector<DueTime>, std::greater<>> due_times_;
};

}  // namespace syntick
