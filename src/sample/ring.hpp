// A node's latest packet samples, for flood reports and captures. Freestanding: also compiled to BPF.
// journal/flood-reports.md has the alternatives and the cost.
#pragma once

#include "bpf/shared_word.hpp"

namespace syntick {

struct SampleRecord {
  static constexpr uint32_t kMaxSize = 128;  // of the start of an IP packet

  SharedWord<uint64_t> tag;  // the record's index plus 1, or 0 while it is incomplete
  SharedWord<uint64_t> monotonic_ns;
  SharedWord<uint32_t> weight;  // the packets that it stands for
  SharedWord<uint32_t> size;
  SharedWord<uint64_t> words[kMaxSize / 8];

  // A full barrier, also in BPF.
  SYNTICK_INLINE void set_tag(uint64_t new_tag) { tag.compare_and_swap(tag.load(), new_tag); }
};

// Plain data that starts as zeros, which all CPUs of a node share. node/sample_reporter.hpp reads it, and
// lowers the interval. The writers raise it themselves, so a flood's onset does not wait for the process.
struct SampleRing {
  static constexpr uint32_t kRecordCount = 2048;
  static constexpr uint32_t kMaxInterval = 1U << 24;
  static constexpr uint32_t kRecordsPerDoubling = 64;

  SharedWord<uint32_t> interval;  // packets per sample; 0 counts as 1
  alignas(64) SharedWord<uint64_t> next_index;
  SharedWord<uint64_t> budget_end_index;
  SampleRecord records[kRecordCount];

  // Multiples of the golden ratio are spread evenly, and follow no period of the traffic.
  static SYNTICK_INLINE uint32_t advance_phase(uint32_t& phase) { return phase += 0x9e3779b9; }

  // Maps an evenly distributed `phase` to one of `count` packets.
  static SYNTICK_INLINE uint32_t select_index(uint32_t phase, uint32_t count) {
    return static_cast<uint32_t>(uint64_t{phase} * count >> 32);
  }

  SYNTICK_INLINE SampleRecord& get_record(uint64_t index) { return records[index % kRecordCount]; }

  // Returns the index of a record that lacks its words and its tag.
  SYNTICK_INLINE uint64_t start_record(uint64_t monotonic_ns, uint32_t weight, uint32_t size) {
    const uint64_t index = __sync_fetch_and_add(&next_index.value, 1);
    if (index % kRecordsPerDoubling == 0 && index >= budget_end_index.load() &&
        interval.load() < kMaxInterval)
      interval.store(2 * interval.load() + 1);
    SampleRecord& record = get_record(index);
    record.set_tag(0);
    record.monotonic_ns.store(monotonic_ns);
    record.weight.store(weight);
    record.size.store(size);
    return index;
  }
};

}  // namespace syntick
