#include <algorithm>

#include "tcp/connection.hpp"

namespace syntick::lab {
namespace {

constexpr uint8_t kFastRetransmitThreshold = 3;

bool is_in_range(uint32_t value, uint32_t first, uint32_t last) { return value - first <= last - first; }

}  // namespace

bool TcpConnection::is_in_window(const Segment& segment) const {
  // The peer's FIN needs no window, so its later segments may start one past the limit.
  return is_ack_plausible(segment.acknowledgement) &&
         is_in_range(segment.sequence, receive_next_ - kMaxSequenceLag, receive_limit_ + 1);
}

bool TcpConnection::is_ack_plausible(uint32_t acknowledgement) const {
  return is_in_range(acknowledgement, send_unacknowledged_ - kMaxSequenceLag, send_max_);
}

TcpEvents TcpConnection::receive_segment(TcpHost& host, const Segment& segment, const uint8_t* payload) {
  TcpEvents events;
  if (state_ == State::kClosed || !check_segment(host, segment, events)) return events;
  last_receive_ms_ = host.now_ms;
  if (keepalive_count_ != 0) is_peer_confirmed_ = true;
  keepalive_count_ = 0;
  if (segment.options.has_timestamps && !is_before(receive_next_, segment.sequence)) {
    peer_timestamp_ = segment.options.timestamp_value;
  }
  receive_ack(host, segment, events);
  receive_payload(host, segment, payload);
  flush(host);
  if (is_fin_acknowledged_ && has_received_fin_)
    release(is_active_close_ ? State::kTimeWait : State::kClosed);
  return events;
}

// Returns true if the segment is acceptable and not a duplicate. Otherwise sends whatever reply is due.
bool TcpConnection::check_segment(TcpHost& host, const Segment& segment, TcpEvents& events) {
  if ((segment.flags & kRst) != 0) {
    receive_reset(host, segment, events);
    return false;
  }
  if ((segment.flags & (kSyn | kAck)) == 0) return false;
  const uint32_t data_end = segment.sequence + segment.payload_size;
  // One byte beyond the window is a zero-window probe.
  const bool exceeds_window = segment.payload_size != 0 && is_ack_plausible(segment.acknowledgement) &&
                              is_in_range(data_end, receive_limit_ + 1, receive_limit_ + kMaxSequenceLag);
  events.exceeded_window = exceeds_window && segment.payload_size > 1;
  if ((segment.flags & kSyn) != 0 || exceeds_window || !is_in_window(segment)) {
    send_challenge_ack(host);
    return false;
  }

  const bool has_timestamps = has_timestamps_ && segment.options.has_timestamps;
  events.lacked_timestamps = has_timestamps_ && !has_timestamps;
  events.exceeded_mss = segment.payload_size + (has_timestamps ? kTimestampOptionSize : 0) > receive_mss_;
  events.failed_paws = has_timestamps && is_before(segment.options.timestamp_value, peer_timestamp_);
  const uint32_t segment_end = data_end + ((segment.flags & kFin) != 0 ? 1 : 0);
  const bool is_old = is_before(segment.sequence, receive_next_) && !is_before(receive_next_, segment_end);
  if (!is_old && !events.failed_paws) return state_ == State::kOpen;
  // A delayed pure ACK needs no answer, but a keepalive does.
  if (segment_end != segment.sequence || segment.sequence == receive_next_ - 1)
    answer_duplicate(host, segment);
  return false;
}

// RFC 5961 section 3, and RFC 1337 for TIME_WAIT.
void TcpConnection::receive_reset(TcpHost& host, const Segment& segment, TcpEvents& events) {
  if (state_ != State::kOpen) return;
  if (segment.sequence == receive_next_) {
    events.was_reset = true;
    release(State::kClosed);
  } else if (is_in_range(segment.sequence, receive_next_, receive_limit_ + 1)) {
    send_challenge_ack(host);
  }
}

void TcpConnection::receive_ack(TcpHost& host, const Segment& segment, TcpEvents& events) {
  if (is_before(segment.acknowledgement, send_unacknowledged_)) return;
  send_limit_ = segment.acknowledgement + (uint32_t{segment.window} << send_window_scale_);
  if (has_ecn_ && (segment.flags & kEce) != 0 && is_before(recovery_sequence_, segment.acknowledgement)) {
    reduce_congestion_window();
  }
  if (segment.acknowledgement != send_unacknowledged_) {
    advance_send_window(host, segment.acknowledgement, events);
  } else if (send_max_ != send_unacknowledged_ && segment.payload_size == 0 && segment.window != 0 &&
             ++duplicate_ack_count_ == kFastRetransmitThreshold &&
             !is_before(send_unacknowledged_, recovery_sequence_)) {
    reduce_congestion_window();
    is_recovering_ = true;
    retransmit_first_segment(host, events);
  }
}

void TcpConnection::advance_send_window(TcpHost& host, uint32_t acknowledgement, TcpEvents& events) {
  const uint32_t acknowledged_size = acknowledgement - send_unacknowledged_;
  if (acknowledged_size > send_queue_.get_size()) is_fin_acknowledged_ = true;
  send_queue_.remove_prefix(std::min(acknowledged_size, send_queue_.get_size()));
  send_unacknowledged_ = acknowledgement;
  if (is_before(send_next_, acknowledgement)) send_next_ = acknowledgement;
  retransmit_deadline_ms_ = kNoDeadline;  // flush() restarts it
  backoff_count_ = duplicate_ack_count_ = 0;
  is_peer_confirmed_ = true;

  if (is_timing_ && !is_before(acknowledgement, timed_sequence_)) {
    const uint32_t sample_ms = std::clamp(static_cast<uint32_t>(host.now_ms) - timed_since_ms_, 1U, 0xffffU);
    rtt_ms_ = static_cast<uint16_t>(rtt_ms_ == 0 ? sample_ms : (7 * rtt_ms_ + sample_ms) / 8);
    is_timing_ = false;
  }
  if (!is_before(acknowledgement, recovery_sequence_)) {
    is_recovering_ = false;
    recovery_sequence_ = acknowledgement;  // keeps it comparable modulo 2^32
  }
  if (is_recovering_) {
    retransmit_first_segment(host, events);  // a partial ACK (RFC 6582)
    return;
  }
  const uint32_t increase = congestion_window_ < slow_start_threshold_
                                ? acknowledged_size
                                : acknowledged_size * send_mss_ / congestion_window_;
  congestion_window_ = std::min(congestion_window_ + increase, kMaxCongestionWindow);
}

void TcpConnection::retransmit_first_segment(TcpHost& host, TcpEvents& events) {
  const uint32_t size = std::min(send_max_ - send_unacknowledged_, send_queue_.get_size());
  // An unsent FIN must not be appended here, because send_max_ would not cover it.
  if (is_close_requested_ && size == send_queue_.get_size() && size == send_max_ - send_unacknowledged_)
    return;
  send_from_queue(host, send_unacknowledged_, size);
  is_timing_ = false;
  events.retransmitted = true;
}

void TcpConnection::receive_payload(TcpHost& host, const Segment& segment, const uint8_t* payload) {
  const bool has_fin = (segment.flags & kFin) != 0;
  if (has_received_fin_ || (segment.payload_size == 0 && !has_fin)) return;
  if ((segment.flags & kCwr) != 0) is_ece_pending_ = false;
  if (has_ecn_ && (segment.traffic_class & 3) == kCongestionExperienced) is_ece_pending_ = true;
  is_ack_pending_ = true;
  const std::span<const uint8_t> bytes(payload, segment.payload_size);
  if (is_before(receive_next_, segment.sequence)) {
    if (!reassembly_queue_) reassembly_queue_ = std::make_unique<ReassemblyQueue>();
    reassembly_queue_->insert(segment.sequence, bytes, has_fin);
    return;
  }
  consume_bytes(host, segment.sequence, bytes, has_fin);
  if (!reassembly_queue_) return;
  ReassemblyQueue::Fragment fragment;
  while (!has_received_fin_ && reassembly_queue_->pop_fragment(receive_next_, fragment)) {
    consume_bytes(host, fragment.sequence, fragment.bytes, fragment.has_fin);
  }
  if (reassembly_queue_->is_empty()) reassembly_queue_.reset();
}

// `sequence` is not after receive_next_.
void TcpConnection::consume_bytes(TcpHost& host, uint32_t sequence, std::span<const uint8_t> bytes,
                                  bool has_fin) {
  const uint32_t old_size = receive_next_ - sequence;
  if (old_size > bytes.size()) return;
  bytes = bytes.subspan(old_size);
  receive_next_ += static_cast<uint32_t>(bytes.size());
  if (!bytes.empty()) host.deliver_bytes(bytes);
  if (!has_fin) return;
  ++receive_next_;
  has_received_fin_ = true;
  host.deliver_end_of_stream();
}

void TcpConnection::answer_duplicate(TcpHost& host, const Segment& segment) {
  const auto now_ms = static_cast<uint32_t>(host.now_ms);
  if (now_ms - last_unsolicited_ack_ms_ < host.config.duplicate_answer_interval_ms) return;
  last_unsolicited_ack_ms_ = now_ms;
  const SequenceRange range{segment.sequence, segment.sequence + segment.payload_size};
  if (segment.payload_size == 0 || is_before(receive_next_, range.end)) return send_ack(host);
  send_segment(host, send_max_, kAck, 0, range);
}

void TcpConnection::send_challenge_ack(TcpHost& host) {
  const auto now_ms = static_cast<uint32_t>(host.now_ms);
  if (now_ms - last_unsolicited_ack_ms_ < kChallengeAckIntervalMs || !host.allow_challenge_ack()) return;
  last_unsolicited_ack_ms_ = now_ms;
  send_ack(host);
}

}  // namespace syntick::lab
