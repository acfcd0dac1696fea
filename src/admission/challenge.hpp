// Decides whether a completion may replace the open connection on its tuple (docs/admission.md). Only a peer
// that has the new connection acknowledges a duplicate byte of it, and then it no longer has the old one.
// Freestanding: the tc program and the simulated server both run it.
#pragma once

#include "admission/segment_history.hpp"

namespace syntick {

// The connection that has the tuple.
struct OldConnection {
  uint32_t receive_next;
  // Its peer accepts no byte and no RST outside this range of the server's sequence numbers.
  uint32_t first_live_sequence;
  uint32_t last_live_sequence;

  // True if the peer may accept any sequence number from `first` to `last`.
  SYNTICK_INLINE bool may_accept(uint32_t first, uint32_t last) const {
    return last - first_live_sequence <= last_live_sequence - first_live_sequence + (last - first);
  }
};

// The start of the first SACK block in `size` bytes of options, or 0. A D-SACK block comes first (RFC 2883).
SYNTICK_INLINE uint32_t find_sack_start(const uint8_t* options, uint32_t size) {
  constexpr uint8_t kOptionSack = 5;
  constexpr uint32_t kMinSackSize = 10;
  if (size < kMinSackSize) return 0;
  // Linux 6.12's verifier derives no bound for `offset` from one for a sum.
  for (uint32_t offset = 0; offset <= size - kMinSackSize && options[offset] != kOptionEnd;) {
    if (options[offset] == kOptionSack) return load_be32(options + offset + 2);
    offset += options[offset] == kOptionNop || options[offset + 1] == 0 ? 1 : options[offset + 1];
  }
  return 0;
}

enum class ChallengeAction : uint8_t {
  kWait,
  kSend,     // the challenge with the nonce, then get_plain_count() without it
  kReset,    // the new client; nothing is recorded, because the RST may be lost
  kReplace,  // the old connection, with get_completion()
};

// The state of one tuple, zero-filled at first. It proceeds in rounds, and has two independent proofs: the
// client echoes secret sequence numbers in D-SACK blocks, or it answers secret numbers of challenges. The
// journal's tuple-challenges.md derives the chance of a blind sender. Each `random` is fresh and secret.
class Challenge {
 public:
  static constexpr uint32_t kMaxNonceOffset = 1 << 14;  // within the window that a client's NAT allows
  static constexpr uint32_t kMaxPlainCount = 16;
  // A client that is silent for this long is reset, like any other whose completion is held.
  static constexpr int64_t kTimeoutMs = 60'000;

  SYNTICK_INLINE bool is_for(const Segment& segment) const {
    return start_ms_ != 0 && segment.acknowledgement == completion_.acknowledgement;
  }
  SYNTICK_INLINE bool is_against(const OldConnection& old) const { return old.receive_next == receive_next_; }
  // An answer follows the client's data, so it need not have a valid cookie.
  SYNTICK_INLINE bool is_answered_by(const Segment& segment) const {
    return is_for(segment) && segment.is_completion_candidate() && is_bare_ack(segment) && !is_proved();
  }

  // For a valid completion that this is not for. `timestamp` must not be before that of its SYN-ACK.
  SYNTICK_INLINE void start(const Segment& completion, uint32_t timestamp, int64_t now_ms) {
    const int64_t round_end_ms = round_end_ms_;  // another cookie gets no earlier guess
    *this = {};
    completion_ = completion;
    completion_.flags = kAck;
    completion_.payload_size = 0;
    timestamp_ = timestamp;
    start_ms_ = now_ms;
    round_end_ms_ = round_end_ms;
  }

  // For each transmission of the completion, and each time that the server submits it again.
  SYNTICK_INLINE ChallengeAction handle_completion(bool is_client_data, const OldConnection& old,
                                                   int64_t now_ms, uint64_t random) {
    if (!is_against(old)) {  // it may be a later connection than the one that was disproved
      receive_next_ = old.receive_next;
      nonce_ = echo_count_ = score_ = is_counted_ = 0;
    }
    const bool has_round_ended = now_ms >= round_end_ms_;
    if (has_round_ended && is_counted_ && answer_count_ != 0) score_round();
    if (is_proved()) return ChallengeAction::kReplace;
    if (take_reset(is_client_data, now_ms) &&
        !old.may_accept(completion_.acknowledgement, completion_.acknowledgement)) {
      return ChallengeAction::kReset;
    }
    if (!has_round_ended) return ChallengeAction::kWait;
    const bool was_answered = answer_count_ != 0;
    const bool is_repeat = plain_sequence_ != 0;
    unanswered_round_count_ += is_repeat && !was_answered;
    // A repeat includes a plain challenge, because the nonce may be outside a very small window.
    return start_round(old, was_answered, was_answered ? 1 + (random >> 32) % kMaxPlainCount : is_repeat,
                       now_ms, random);
  }

  // `sack_start` is from find_sack_start().
  SYNTICK_INLINE ChallengeAction handle_answer(uint32_t sack_start, const OldConnection& old, int64_t now_ms,
                                               uint64_t random) {
    if (!is_against(old)) return ChallengeAction::kWait;
    ignored_count_ = 0;
    answer_count_ += answer_count_ != UINT8_MAX;
    round_end_ms_ = now_ms + (kMinQuietMs << quiet_shift_);
    if (nonce_ == 0 || sack_start == 0 || sack_start == plain_sequence_ || sack_start == previous_nonce_)
      return ChallengeAction::kWait;
    // A nonce allows one guess.
    echo_count_ = sack_start == nonce_ ? echo_count_ + 1 : 0;
    previous_nonce_ = nonce_;
    nonce_ = 0;
    if (echo_count_ == 0) return ChallengeAction::kWait;
    if (!is_proved()) return start_round(old, false, 0, now_ms, random);
    round_end_ms_ = now_ms;
    return ChallengeAction::kReplace;
  }

  // Its payload is one byte, which the client has acknowledged already. Linux limits the rate at which it
  // answers a keepalive without payload.
  SYNTICK_INLINE void make_segment(bool has_nonce, Segment& segment) const {
    segment = {.flow = completion_.flow.get_reverse(),
               .sequence = has_nonce ? nonce_ : plain_sequence_,
               .acknowledgement = completion_.sequence,
               .flags = kAck,
               .payload_size = 1};
    segment.options.has_timestamps = completion_.options.has_timestamps;
    segment.options.timestamp_value = timestamp_;
    segment.options.timestamp_echo = completion_.options.timestamp_value;
  }

  // The first one, as a bare ACK. The timestamp of a later copy would inflate the first RTT sample.
  SYNTICK_INLINE const Segment& get_completion() const { return completion_; }
  SYNTICK_INLINE uint8_t get_plain_count() const { return plain_count_; }
  // Changes after each round without an answer, for a server that has several ways to reach the client.
  SYNTICK_INLINE uint32_t get_path_index(uint32_t path_count) const {
    return unanswered_round_count_ % path_count;
  }

 private:
  static constexpr uint32_t kMinEchoCount = 2;
  static constexpr uint32_t kMinScore = 117;
  static constexpr int64_t kMinQuietMs = 50;  // a round ends this long after its last answer

  SYNTICK_INLINE bool is_proved() const { return echo_count_ >= kMinEchoCount || score_ >= kMinScore; }

  SYNTICK_INLINE ChallengeAction start_round(const OldConnection& old, bool is_counted, uint8_t plain_count,
                                             int64_t now_ms, uint64_t random) {
    constexpr int64_t kRepeatIntervalMs = 250;
    constexpr int64_t kMaxRoundTripMs = 2000;
    // If the completion is stale, the byte must not enter the old connection's stream.
    const uint32_t next = completion_.acknowledgement;
    const uint32_t end = old.may_accept(next - 2 - kMaxNonceOffset, next) ? old.first_live_sequence : next;
    // A repeated nonce stays valid for the answer to its first transmission.
    if (nonce_ == 0 || plain_sequence_ != end - 2) nonce_ = end - 3 - random % kMaxNonceOffset;
    plain_sequence_ = end - 2;
    is_counted_ = is_counted;
    plain_count_ = plain_count;
    answer_count_ = 0;
    round_end_ms_ = now_ms + (is_counted ? kMaxRoundTripMs : kRepeatIntervalMs);
    return ChallengeAction::kSend;
  }

  // In quarter bits: whatever a blind sender does, the expected value of 2^(score / 4) falls.
  SYNTICK_INLINE void score_round() {
    constexpr int32_t kMaxGain = 9, kLossPenalty = 3, kDuplicatePenalty = 4, kMinGain = -6,
                      kMismatchGain = -16;
    constexpr uint32_t kMaxQuietShift = 5;
    const int32_t loss_count = 1 + plain_count_ - answer_count_;
    const int32_t gain = kMaxGain - loss_count * (loss_count > 0 ? kLossPenalty : -kDuplicatePenalty);
    const int32_t score = score_ + (gain < kMinGain ? kMismatchGain : gain);
    quiet_shift_ +=
        gain < kMinGain && quiet_shift_ < kMaxQuietShift;  // answers may have arrived a round late
    quiet_shift_ -= gain >= kMaxGain - kDuplicatePenalty && quiet_shift_ != 0;
    score_ = score > 0 ? score : 0;
    is_counted_ = false;
  }

  // A client that retransmits is reachable, so it need not wait as long as one that may be in an outage.
  SYNTICK_INLINE bool take_reset(bool is_client_data, int64_t now_ms) {
    constexpr int64_t kMinRetransmissionIntervalMs = 150;
    constexpr int64_t kMinAgeMs = 5000;
    constexpr uint32_t kMaxIgnoredCount = 5;
    if (is_client_data && now_ms - client_data_ms_ >= kMinRetransmissionIntervalMs) {
      client_data_ms_ = now_ms;
      if (++ignored_count_ > kMaxIgnoredCount && now_ms - start_ms_ >= kMinAgeMs) {
        ignored_count_ = 0;
        return true;
      }
    }
    if (has_timed_out_ || now_ms - start_ms_ < kTimeoutMs) return false;
    has_timed_out_ = true;
    return true;
  }

  Segment completion_;
  int64_t start_ms_ = 0;
  int64_t round_end_ms_ = 0;
  int64_t client_data_ms_ = 0;
  uint32_t timestamp_ = 0;
  uint32_t receive_next_ = 0;  // of the old connection
  uint32_t nonce_ = 0;         // a sequence number, or 0 after a guess
  uint32_t previous_nonce_ = 0;
  uint32_t plain_sequence_ = 0;
  uint8_t echo_count_ = 0;  // in a row
  uint8_t score_ = 0;
  uint8_t plain_count_ = 0;   // of this round
  uint8_t answer_count_ = 0;  // likewise
  uint8_t quiet_shift_ = 0;
  uint8_t ignored_count_ = 0;  // the client's transmissions of data since its last answer
  uint8_t unanswered_round_count_ = 0;
  bool is_counted_ = false;  // `plain_count_` is secret
  bool has_timed_out_ = false;
};

}  // namespace syntick
