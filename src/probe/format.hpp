// What marks a TCP segment as a probe's. docs/commands.md describes probes, and journal/probes.md gives the
// reasons for this format. Freestanding: also compiled to BPF.
//
//   window           kProbeWindow
//   TSval            the stamp: Unix time in units of 2^-20 s, plus a small nonce; after the SYN, plus a
//                    keyed offset
//   sequence number  a constant of the key (8 bits), a MAC (21 bits), the kind (2 bits), the offset (1 bit)
//
// The MAC covers no address or port, so a probe may cross a NAT.
#pragma once

#include "cookie/siphash.hpp"
#include "packet/segment.hpp"

namespace syntick {

enum class ProbeKind : uint8_t {
  kPath,        // the first node answers with a cookie, and the server discards the completion
  kServerPath,  // the same, but a filter passes the SYN
  kConnection,  // the first node answers with a cookie, and the server opens the connection
  kControl,     // a filter passes the SYN, and the server treats it as a player's
};

inline constexpr uint16_t kProbeWindow = 0xfa4d;
// Of TSval in the TCP header. It is where Linux has it in a SYN, and where no stack has it in an ACK.
inline constexpr uint32_t kProbeStampOffset = 28;
inline constexpr uint8_t kProbeScale = 7;
inline constexpr uint32_t kProbeMarkerMask = 0xff000000;

// The only test that other packets pay for. `window` is in host order.
SYNTICK_INLINE bool has_probe_window(uint32_t window) { return window == kProbeWindow; }

SYNTICK_INLINE bool is_passed_by_filter(ProbeKind kind) {
  return kind == ProbeKind::kServerPath || kind == ProbeKind::kControl;
}
SYNTICK_INLINE bool opens_connection(ProbeKind kind) { return kind >= ProbeKind::kConnection; }

SYNTICK_INLINE uint32_t make_probe_stamp(uint64_t unix_time_ms, uint32_t nonce) {
  return static_cast<uint32_t>((unix_time_ms << 20) / 1000) + nonce;
}

// The sequence number of a probe's SYN.
SYNTICK_INLINE uint32_t make_probe_sequence(const SipKey& key, uint32_t stamp, ProbeKind kind) {
  SipHasher<uint64_t> hasher(key);
  hasher.add_word(uint64_t{stamp} << 2 | static_cast<uint32_t>(kind));
  const uint32_t mac = static_cast<uint32_t>(hasher.finish_hash(sizeof(uint64_t))) & ~kProbeMarkerMask & ~7U;
  return (static_cast<uint32_t>(key.low) & kProbeMarkerMask) | mac | static_cast<uint32_t>(kind) << 1;
}

// Added to the stamp after the SYN, so that whoever sees the SYN cannot forge the completion. It is small
// enough for TCP to take the timestamp for a later one.
SYNTICK_INLINE uint32_t make_completion_offset(const SipKey& key, uint32_t syn_sequence) {
  SipHasher<uint64_t> hasher(key);
  hasher.add_word(uint64_t{1} << 63 | syn_sequence);
  return static_cast<uint32_t>(hasher.finish_hash(sizeof(uint64_t))) >> 2;
}

// A probe's SYN or completion as a node received it, in one word so that it is written atomically.
struct ProbeRecord {
  static constexpr uint32_t kLapCount = 32;

  uint64_t bits;  // stamp (32), kind (2), is_completion (1), source hash (24), the log's lap (5)

  static SYNTICK_INLINE uint64_t make_id(uint32_t stamp, ProbeKind kind) {
    return uint64_t{stamp} << 2 | static_cast<uint32_t>(kind);
  }
  // Tells a probe from its copy with another source.
  static SYNTICK_INLINE uint32_t hash_source(uint32_t last_address_word, uint16_t port) {
    return (last_address_word * 0x9e3779b1U >> 8) ^ port;
  }

  SYNTICK_INLINE uint64_t get_id() const { return bits >> 30; }
  SYNTICK_INLINE ProbeKind get_kind() const { return static_cast<ProbeKind>(get_id() & 3); }
  SYNTICK_INLINE bool is_completion() const { return (bits >> 29 & 1) != 0; }
  SYNTICK_INLINE uint32_t get_source_hash() const { return bits >> 5 & 0xffffff; }
  SYNTICK_INLINE bool has_source(const Flow& flow) const {
    return get_source_hash() == hash_source(flow.source.words[3], flow.source_port);
  }
};

}  // namespace syntick
