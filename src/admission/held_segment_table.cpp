#include "admission/held_segment_table.hpp"

#include <span>

namespace syntick {

// A process that was killed may have left one entry half written. That is harmless, because admission
// validates every submitted segment again.
HeldSegmentTable::HeldSegmentTable(HeldSegments& storage, const SipKey& hash_key)
    : storage_(storage), hash_key_(hash_key) {
  for (HeldSegment& entry : std::span(storage.entries, storage.end_index)) {
    entry.is_used =
        entry.is_used && segments_.emplace(compute_key(entry.deferral.segment.flow), &entry).second;
    if (entry.is_used) {
      schedule_segment(entry, 0);
    } else {
      free_entries_.push_back(&entry);
    }
  }
}

HeldSegment* HeldSegmentTable::find_segment(const Flow& flow) {
  const auto position = segments_.find(compute_key(flow));
  return position == segments_.end() ? nullptr : position->second;
}

HeldSegment& HeldSegmentTable::insert_segment(const HeldSegment& segment, int64_t due_ms) {
  if (free_entries_.empty()) free_entries_.push_back(&storage_.entries[storage_.end_index++]);
  HeldSegment& entry = *free_entries_.back();
  free_entries_.pop_back();
  entry = segment;
  return index_entry(entry, due_ms);
}

HeldSegment& HeldSegmentTable::insert_overflow_segment(const HeldSegment& segment, int64_t due_ms) {
  HeldSegment& entry = overflow_entries_[segment.deferral.reason][compute_key(segment.deferral.segment.flow)];
  entry = segment;
  return index_entry(entry, due_ms);
}

HeldSegment& HeldSegmentTable::index_entry(HeldSegment& entry, int64_t due_ms) {
  segments_.emplace(compute_key(entry.deferral.segment.flow), &entry);
  schedule_segment(entry, due_ms);
  return entry;
}

HeldSegment* HeldSegmentTable::pop_due_segment(int64_t now_ms) {
  if (due_times_.empty() || due_times_.top().first > now_ms) return nullptr;
  HeldSegment* segment = due_times_.top().second;
  due_times_.pop();
  return segment;
}

void HeldSegmentTable::erase_segment(HeldSegment& segment) {
  segment.is_used = false;
  const uint64_t key = compute_key(segment.deferral.segment.flow);
  segments_.erase(key);
  for (auto& [reason, entries] : overflow_entries_) {
    if (entries.erase(key) != 0) return;
  }
  free_entries_.push_back(&segment);
}

std::optional<int64_t> HeldSegmentTable::get_next_due_ms() const {
  return due_times_.empty() ? std::nullopt : std::optional(due_times_.top().first);
}

}  // namespace syntick
