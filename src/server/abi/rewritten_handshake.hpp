// A handshake that Linux answers with the cookie's number (bpf/packet/rewritten_handshakes.hpp).
// Freestanding.
#pragma once

#include "cookie/cookie.hpp"

namespace syntick::server {

inline constexpr char kRewriteMapName[] = "rewritten_syns";

enum class RewriteState : uint8_t {
  kPrepared,       // the SYN is on its way to Linux
  kSent,           // the rules have accepted it, and a SYN-ACK with the cookie has left
  kAcknowledged,   // a completion has arrived
  kAwaitingPeers,  // that completion has not gone on, because a peer may have its session
};

struct RewrittenHandshake {
  static constexpr uint32_t kMaxHeaderSize = kTcpHeaderSize + 20;
  // Of an entry without a half-open socket. After that its cookie must validate like any other.
  static constexpr uint32_t kLifetimeMs = 30'000;

  alignas(8) uint8_t header[kMaxHeaderSize];  // the cookie's, for the first SYN's slot; padded with NOPs
  Handshake handshake;                        // exact, whereas the cookie rounds
  uint32_t linux_sequence;
  uint32_t timestamp;  // the cookie's TSval
  uint32_t syn_timestamp;
  uint32_t mark;    // of the half-open socket
  int64_t time_ms;  // when the state began; for kSent, the first SYN-ACK's time
  uint16_t rtt_ms;  // 0 if unknown
  uint16_t syn_window;
  // Of Linux's TCP header. A shorter one lacks an option of the cookie. A longer one has another option.
  uint8_t min_header_size;
  uint8_t max_header_size;
  RewriteState state;
  bool has_invalid_completion;  // conntrack has met it, so it has bypassed the steering program

  // The numbers of the completion.
  SYNTICK_INLINE uint32_t get_sequence() const { return load_be32(header + 8); }
  SYNTICK_INLINE uint32_t get_acknowledgement() const { return load_be32(header + 4) + 1; }

  SYNTICK_INLINE bool awaits_completion() const {
    return state == RewriteState::kSent || state == RewriteState::kAwaitingPeers;
  }

  SYNTICK_INLINE bool is_in_window(uint32_t client_sequence) const {
    return client_sequence - get_sequence() <= handshake.server.window;
  }
};

}  // namespace syntick::server
