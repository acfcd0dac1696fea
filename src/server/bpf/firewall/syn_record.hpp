// The table of the firewall's verdicts. Freestanding.
#pragma once

#include "server/abi/firewall.hpp"

namespace syntick::server {

// Two-way set-associative, because the rules count a handshake again if its verdict is evicted while it
// waits. An entry has 40 bits of fingerprint, 21 of time in ticks and 3 of SynVerdict.
struct SynVerdictTable {
  uint64_t entries[1 << 16];
};

// A snapshot of one handshake's entry in the table.
class SynRecord {
 public:
  static constexpr uint32_t kHashBitCount = 56;
  static constexpr uint32_t kPacketHashBitCount = 32;

  // Only a claim needs `now_ms`: a handshake without an entry gets the older one of its set.
  SYNTICK_INLINE SynRecord(SynVerdictTable& table, uint64_t hash, int64_t now_ms = 0)
      : slot_(select_slot(table, hash, now_ms)),
        entry_(*static_cast<volatile uint64_t*>(&slot_)),
        hash_(hash) {}

  // Compares the hash's lowest `bit_count` bits.
  SYNTICK_INLINE SynVerdict get_verdict(uint32_t bit_count = kHashBitCount) const {
    return has_fingerprint(entry_, hash_, bit_count) ? static_cast<SynVerdict>(entry_ & kVerdictMask)
                                                     : SynVerdict::kUnknown;
  }

  SYNTICK_INLINE uint64_t get_age_ms(int64_t now_ms) const {
    const uint64_t offset_age = get_offset_age(entry_, now_ms);
    return offset_age < kMaxLeadTicks ? 0 : (offset_age - kMaxLeadTicks) * kTickMs;
  }

  // These return false, and change nothing, if the entry has changed since the snapshot.
  SYNTICK_INLINE bool set_verdict(SynVerdict verdict) const {
    return replace_entry((entry_ & ~kVerdictMask) | static_cast<uint64_t>(verdict));
  }
  SYNTICK_INLINE bool claim_entry(SynVerdict verdict, int64_t now_ms) const {
    return replace_entry(hash_ >> 16 << kFingerprintShift | get_ticks(now_ms) << kTimeShift |
                         static_cast<uint64_t>(verdict));
  }

  // For a SYN that has passed every netfilter hook. NFQUEUE may have delayed it.
  SYNTICK_INLINE bool record_acceptance(uint32_t bit_count) const {
    const SynVerdict verdict = get_verdict(bit_count);
    return (verdict == SynVerdict::kPending && set_verdict(SynVerdict::kAccepted)) ||
           (verdict == SynVerdict::kDropped && set_verdict(SynVerdict::kAcceptedLate));
  }

  // True if the entry's handshake still needs its verdict. Two that evicted each other would never open.
  SYNTICK_INLINE bool is_reserved(int64_t now_ms) const {
    constexpr uint64_t kReservationMs = 2500;
    return static_cast<SynVerdict>(entry_ & kVerdictMask) == SynVerdict::kAcceptedLate &&
           get_age_ms(now_ms) < kReservationMs;
  }

 private:
  static constexpr uint32_t kFingerprintShift = 24;
  static constexpr uint32_t kTimeShift = 3;
  static constexpr uint64_t kVerdictMask = (1 << kTimeShift) - 1;
  static constexpr uint64_t kTimeMask = (1 << (kFingerprintShift - kTimeShift)) - 1;
  static constexpr uint64_t kTickMs = 16;
  static constexpr uint64_t kMaxLeadTicks = 1024;  // another CPU may have read the clock later

  static SYNTICK_INLINE uint64_t get_ticks(uint64_t time_ms) { return time_ms / kTickMs & kTimeMask; }
  // The age in ticks, plus kMaxLeadTicks.
  static SYNTICK_INLINE uint64_t get_offset_age(uint64_t entry, int64_t now_ms) {
    return (get_ticks(now_ms) + kMaxLeadTicks - (entry >> kTimeShift)) & kTimeMask;
  }
  static SYNTICK_INLINE bool has_fingerprint(uint64_t entry, uint64_t hash, uint32_t bit_count) {
    return (entry >> kFingerprintShift ^ hash >> 16) << (64 + 16 - bit_count) == 0;
  }
  static SYNTICK_INLINE uint64_t& select_slot(SynVerdictTable& table, uint64_t hash, int64_t now_ms) {
    const uint64_t first = table.entries[static_cast<uint16_t>(hash)];
    const uint64_t second = table.entries[static_cast<uint16_t>(hash ^ 1)];
    const bool uses_second = !has_fingerprint(first, hash, kPacketHashBitCount) &&
                             (has_fingerprint(second, hash, kPacketHashBitCount) ||
                              get_offset_age(second, now_ms) > get_offset_age(first, now_ms));
    return table.entries[static_cast<uint16_t>(hash ^ uses_second)];
  }
  SYNTICK_INLINE bool replace_entry(uint64_t entry) const {
    return __sync_bool_compare_and_swap(&slot_, entry_, entry);
  }

  uint64_t& slot_;
  uint64_t entry_;
  uint64_t hash_;
};

}  // namespace syntick::server
