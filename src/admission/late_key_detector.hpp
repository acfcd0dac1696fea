// Selects the segments without a valid cookie that are held, in case their key is about to arrive.
#pragma once

#include <algorithm>
#include <optional>

#include "admission/deferral.hpp"

namespace syntick {

// A completion under a key that has not arrived yet differs from a forgotten session only in how it begins.
// Each segment that follows a bare ACK with data also lets one wait whose bare ACK may have been lost. So a
// few sessions that look like handshakes do not delay the resets of thousands.
class LateKeyDetector {
 public:
  void record_own_handshake(int64_t now_ms) { own_handshake_ms_ = now_ms; }

  void record_unknown_segment(const Deferral& deferral, int64_t now_ms) {
    constexpr uint32_t kMaxCount = 64;
    if (now_ms >= suspicion_end_ms_) suspected_handshake_count_ = 0;
    if (!deferral.retransmission.began_bare || is_bare_ack(deferral.segment) ||
        deferral.retransmission.is_stream_head)
      return;
    suspected_handshake_count_ = std::min(suspected_handshake_count_ + 1, kMaxCount);
    suspicion_end_ms_ = now_ms + kKeyGraceMs;
  }

  bool may_lack_key(const RetransmissionRecord& retransmission, int64_t now_ms) {
    constexpr int64_t kOwnHandshakeLifetimeMs = 1000;
    if (own_handshake_ms_ && now_ms - *own_handshake_ms_ < kOwnHandshakeLifetimeMs) return false;
    if (retransmission.is_stream_head) return false;
    if (retransmission.began_bare) return true;
    if (suspected_handshake_count_ == 0) return false;
    --suspected_handshake_count_;
    return true;
  }

 private:
  std::optional<int64_t> own_handshake_ms_;
  uint32_t suspected_handshake_count_ = 0;
  int64_t suspicion_end_ms_ = 0;
};

}  // namespace syntick
