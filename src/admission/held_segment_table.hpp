// Indexes held segments by tuple and by due time. Only the segments themselves outlive the process.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <queue>
#include <set>
#include <vector>

#include "admission/held_segment.hpp"

namespace syntick {

class HeldSegmentTable {
 public:
  // Keeps references to both storages. Their segments are due at once. `hash_key` is secret.
  HeldSegmentTable(HeldSegments& storage, HeldSegments& overflow_storage, const SipKey& hash_key);

  HeldSegment* find_segment(const Flow& flow);
  // The table must have no segment of the same flow. The storage must have room.
  HeldSegment& insert_segment(const HeldSegment& segment, int64_t due_ms) {
    return store_segment(pool_, segment, due_ms);
  }
  // Likewise, but in the overflow storage. Null if that is full.
  HeldSegment* insert_overflow_segment(const HeldSegment& segment, int64_t due_ms) {
    if (overflow_pool_.get_used_count() == HeldSegments::kCapacity) return nullptr;
    return &store_segment(overflow_pool_, segment, due_ms);
  }

  // The caller must schedule or erase the result.
  HeldSegment* pop_due_segment(int64_t now_ms);
  void schedule_segment(HeldSegment& segment, int64_t due_ms) {
    due_times_[segment.deferral.reason == Reason::kTupleInUse].emplace(due_ms, &segment);
  }
  void erase_segment(HeldSegment& segment);

  std::optional<int64_t> get_next_due_ms() const;
  uint32_t get_size() const { return static_cast<uint32_t>(segments_.size()); }
  uint32_t get_stored_count() const { return pool_.get_used_count(); }
  // Counts each segment under the reason with which it was inserted.
  size_t get_overflow_count(Reason reason) { return overflow_entries_[reason].size(); }

 private:
  using DueTime = std::pair<int64_t, HeldSegment*>;

  struct Pool {
    HeldSegments& storage;
    std::vector<HeldSegment*> free_entries{};

    uint32_t get_used_count() const { return storage.end_index - static_cast<uint32_t>(free_entries.size()); }
  };

  HeldSegment& store_segment(Pool& pool, const HeldSegment& segment, int64_t due_ms);
  void index_entry(const Pool& pool, HeldSegment& entry, int64_t due_ms);
  uint64_t compute_key(const Flow& flow) const { return hash_flow(hash_key_, flow, 0); }

  Pool pool_;
  Pool overflow_pool_;
  SipKey hash_key_;
  std::map<uint64_t, HeldSegment*> segments_;
  std::map<Reason, std::set<const HeldSegment*>> overflow_entries_;
  // The two queues take turns. A challenge needs many submissions in a row, and on a slow CPU each would
  // otherwise wait for all overdue segments.
  std::array<std::priority_queue<DueTime, std::vector<DueTime>, std::greater<>>, 2> due_times_;
  size_t queue_index_ = 0;
};

}  // namespace syntick
