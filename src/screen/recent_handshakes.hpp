// The handshakes whose segments a filter passes before any feed has their session. Any thread may use it.
#pragma once

#include <iterator>

#include "responder/token_bucket.hpp"

namespace syntick {

// A bucket keeps its newest entries, so at 100,000 handshakes/s one lasts about 5 s. All zeros is the empty
// table. A race between CPUs can lose an entry, which costs its session a retransmission.
struct RecentHandshakes {
  static constexpr uint32_t kBucketCount = 1 << 16;
  static constexpr uint32_t kLifetimeS = 128;
  // A SYN may be forged, so it admits only this many segments.
  static constexpr uint32_t kSynSegmentCount = 30;

  // An entry, from the highest bit: the fingerprint's upper half, the upper half of the client's first
  // sequence number, its second (11 bits), and the number of segments that it still admits (5 bits).
  struct alignas(64) Bucket {
    SharedWord<uint64_t> entries[8];  // the newest first
  };

  Bucket buckets[kBucketCount];

  // For a valid cookie, which proves its source: admits every segment of the flow.
  void record_completion(uint64_t fingerprint, uint64_t now_ns) {
    insert_entry(fingerprint, 0, kUnlimited, now_ns);
  }

  // Admits segments from `sequence` to between 64 and 128 KiB beyond it. A repeat renews nothing.
  void record_syn(uint64_t fingerprint, uint32_t sequence, uint64_t now_ns) {
    insert_entry(fingerprint, sequence, kSynSegmentCount, now_ns);
  }

  bool admit_segment(uint64_t fingerprint, uint32_t sequence, uint64_t now_ns) {
    for (SharedWord<uint64_t>& slot : buckets[fingerprint % kBucketCount].entries) {
      const uint64_t entry = slot.load();
      if (!is_live_match(entry, fingerprint, now_ns) || get_count(entry) == 0) continue;
      if (get_count(entry) == kUnlimited) {
        record_completion(fingerprint, now_ns);  // its server's feed may be late
        return true;
      }
      if (static_cast<uint16_t>((sequence >> 16) - (entry >> 16)) > 1) continue;
      slot.compare_and_swap(entry, entry - 1);
      return true;
    }
    return false;
  }

 private:
  static constexpr uint32_t kUnlimited = 31;
  static constexpr uint32_t kTimeShift = 5;
  static constexpr uint32_t kTimeRangeS = 1 << 11;

  static uint32_t get_count(uint64_t entry) { return entry & kUnlimited; }

  // An entry that stays until its time wraps around admits its own flow once more, which is harmless.
  static bool is_live_match(uint64_t entry, uint64_t fingerprint, uint64_t now_ns) {
    // Another thread's clock reading may be in the next second.
    return (entry ^ fingerprint) >> 32 == 0 &&
           (now_ns / kSecondNs + 1 - (entry >> kTimeShift)) % kTimeRangeS <= kLifetimeS;
  }

  void insert_entry(uint64_t fingerprint, uint32_t sequence, uint32_t count, uint64_t now_ns) {
    const uint64_t new_entry = fingerprint >> 32 << 32 | (sequence & 0xffff'0000) |
                               now_ns / kSecondNs % kTimeRangeS << kTimeShift | count;
    auto& entries = buckets[fingerprint % kBucketCount].entries;
    size_t index = 0;  // of the entry to replace
    for (; index < std::size(entries); ++index) {
      const uint64_t entry = entries[index].load();
      if (!is_live_match(entry, fingerprint, now_ns) || (entry ^ new_entry) >> 16 != 0 ||
          (get_count(entry) == kUnlimited) != (count == kUnlimited)) {
        continue;
      }
      if (count != kUnlimited || entry == new_entry) return;
      break;
    }
    for (index = get_min(index, std::size(entries) - 1); index != 0; --index)
      entries[index].store(entries[index - 1].load());
    entries[0].store(new_entry);
  }
};

}  // namespace syntick
