#include "admission/held_segment_table.hpp"

#include <span>

namespace syntick {

// A process that was killed may have left one entry half written. That is harmless, because admission
// validates every submitted segment again.
HeldSegmentTable::HeldSegmentTable(HeldSegments& storage, HeldSegments& overflow_storage,
                                   const SipKey& hash_key)
    : pool_{storage}, overflow_pool_{overflow_storage}, hash_key_(hash_key) {
  for (Pool* pool : {&pool_, &overflow_pool_}) {
    for (HeldSegment& entry : std::span(pool->storage.entries, pool->storage.end_index)) {
      entry.is_used = entry.is_used && find_segment(entry.deferral.segment.flow) == nullptr;
      if (entry.is_used) {
        index_entry(*pool, entry, 0);
      } else {
        pool->free_entries.push_back(&entry);
      }
    }
  }
}

HeldSegment* HeldSegmentTable::find_segment(const Flow& flow) {
  const auto position = segments_.find(compute_key(flow));
  return position == segments_.end() ? nullptr : position->second;
}

HeldSegment& HeldSegmentTable::store_segment(Pool& pool, const HeldSegment& segment, int64_t due_ms) {
  if (pool.free_entries.empty()) pool.free_entries.push_back(&pool.storage.entries[pool.storage.end_index++]);
  HeldSegment& entry = *pool.free_entries.back();
  pool.free_entries.pop_back();
  entry = segment;
  index_entry(pool, entry, due_ms);
  return entry;
}

void HeldSegmentTable::index_entry(const Pool& pool, HeldSegment& entry, int64_t due_ms) {
  segments_.emplace(compute_key(entry.deferral.segment.flow), &entry);
  if (&pool == &overflow_pool_) overflow_entries_[entry.deferral.reason].insert(&entry);
  schedule_segment(entry, due_ms);
}

HeldSegment* HeldSegmentTable::pop_due_segment(int64_t now_ms) {
  for (size_t count = 0; count < due_times_.size(); ++count) {
    auto& queue = due_times_[++queue_index_ % due_times_.size()];
    if (queue.empty() || queue.top().first > now_ms) continue;
    HeldSegment* segment = queue.top().second;
    queue.pop();
    return segment;
  }
  return nullptr;
}

void HeldSegmentTable::erase_segment(HeldSegment& segment) {
  segment.is_used = false;
  segments_.erase(compute_key(segment.deferral.segment.flow));
  for (auto& [reason, entries] : overflow_entries_) {
    if (entries.erase(&segment) != 0) return overflow_pool_.free_entries.push_back(&segment);
  }
  pool_.free_entries.push_back(&segment);
}

std::optional<int64_t> HeldSegmentTable::get_next_due_ms() const {
  std::optional<int64_t> due_ms;
  for (const auto& queue : due_times_) {
    if (!queue.empty() && (!due_ms || queue.top().first < *due_ms)) due_ms = queue.top().first;
  }
  return due_ms;
}

}  // namespace syntick
