// The firewall's verdicts on recent reconstructed SYNs.
#pragma once

#include "bpf/helpers.hpp"
#include "cookie/cookie.hpp"
#include "server/abi/firewall.hpp"

namespace syntick::server {

// Direct-mapped. An entry has 40 bits of fingerprint, 21 of time in ticks and 3 of SynVerdict.
struct SynVerdictTable {
  uint64_t entries[1 << 16];
};

SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, SynVerdictTable, 1> syn_verdicts{};
// By ObserverSocket. Linux removes a socket when its last descriptor is closed.
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_SOCKMAP, uint32_t, uint64_t, kObserverSocketCount> observer_socks{};

// `sequence` is the SYN's sequence number plus 1. NAT may rewrite the SYN's destination, so that affects only
// the lower half, which the SYN carries as its packet hash.
SYNTICK_INLINE uint64_t hash_syn(const SipKey& key, const Flow& flow, uint32_t sequence) {
  constexpr uint32_t kMultiplier = 0x9e37'79b1;  // Fibonacci hashing
  uint32_t service_hash = 0;
  for (const uint32_t word : flow.destination.words)
    service_hash = (service_hash + __builtin_bswap32(word)) * kMultiplier;
  return hash_flow(key, {flow.source, flow.source, flow.source_port, 0}, sequence) ^
         (service_hash + flow.destination_port);
}

// A snapshot of one handshake's entry in the table.
class SynRecord {
 public:
  static constexpr uint32_t kHashBitCount = 56;
  static constexpr uint32_t kPacketHashBitCount = 32;

  SYNTICK_INLINE SynRecord(SynVerdictTable& table, uint64_t hash)
      : slot_(table.entries[static_cast<uint16_t>(hash)]),
        entry_(*static_cast<volatile uint64_t*>(&slot_)),
        hash_(hash) {}

  SYNTICK_INLINE uint64_t get_hash() const { return hash_; }

  // Compares the hash's lowest `bit_count` bits.
  SYNTICK_INLINE SynVerdict get_verdict(uint32_t bit_count = kHashBitCount) const {
    const uint64_t difference = (entry_ >> kFingerprintShift ^ hash_ >> 16) << (64 + 16 - bit_count);
    return difference == 0 ? static_cast<SynVerdict>(entry_ & kVerdictMask) : SynVerdict::kUnknown;
  }

  // Another CPU may have read the clock later, so a small negative age counts as 0.
  SYNTICK_INLINE uint64_t get_age_ms(int64_t now_ms) const {
    constexpr uint64_t kMaxLead = 1024;
    const uint64_t age = (get_ticks(now_ms) - (entry_ >> kTimeShift)) & kTimeMask;
    return age > kTimeMask - kMaxLead ? 0 : age * kTickMs;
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

  static SYNTICK_INLINE uint64_t get_ticks(uint64_t time_ms) { return time_ms / kTickMs & kTimeMask; }
  SYNTICK_INLINE bool replace_entry(uint64_t entry) const {
    return __sync_bool_compare_and_swap(&slot_, entry_, entry);
  }

  uint64_t& slot_;
  uint64_t entry_;
  uint64_t hash_;
};

}  // namespace syntick::server
