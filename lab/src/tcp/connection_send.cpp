#include <algorithm>

#include "tcp/connection.hpp"

namespace syntick::lab {

void TcpConnection::flush(TcpHost& host) {
  if (state_ != State::kOpen) return;
  const uint32_t data_end = send_unacknowledged_ + send_queue_.get_size();
  const uint32_t stream_end = data_end + (is_close_requested_ && !is_fin_acknowledged_ ? 1 : 0);
  while (is_before(send_next_, stream_end) && send_next_ - send_unacknowledged_ < congestion_window_) {
    const uint32_t usable_window = is_before(send_next_, send_limit_) ? send_limit_ - send_next_ : 0;
    const uint32_t next_size = std::min(data_end - send_next_, get_max_payload_size());
    // Avoids the silly window syndrome: the ACKs of the segments in flight will open the window further.
    if (usable_window < next_size && (usable_window == 0 || send_next_ != send_unacknowledged_)) break;
    const bool is_new = send_next_ == send_max_;
    send_next_ += send_from_queue(host, send_next_, usable_window);
    if (is_before(send_max_, send_next_)) send_max_ = send_next_;
    if (is_new && !is_timing_ && !has_fixed_rtt_) {
      is_timing_ = true;
      timed_sequence_ = send_next_;
      timed_since_ms_ = static_cast<uint32_t>(host.now_ms);
    }
  }
  if (stream_end != send_unacknowledged_ && retransmit_deadline_ms_ == kNoDeadline) {
    retransmit_deadline_ms_ = host.now_ms + get_rto_ms(host.config);
  }
  if (is_ack_pending_ || (is_window_stalled_ && !is_send_queue_full(host.config))) send_ack(host);
}

void TcpConnection::send_ack(TcpHost& host) { send_segment(host, send_max_, kAck, 0); }

void TcpConnection::send_keepalive(TcpHost& host) { send_segment(host, send_unacknowledged_ - 1, kAck, 0); }

// Returns the amount of sequence space sent.
uint32_t TcpConnection::send_from_queue(TcpHost& host, uint32_t sequence, uint32_t max_size) {
  const uint32_t remaining_size = send_queue_.get_size() - (sequence - send_unacknowledged_);
  const uint32_t size = std::min({remaining_size, max_size, get_max_payload_size()});
  const bool is_last = size == remaining_size;
  const bool has_fin = is_last && is_close_requested_;
  send_segment(host, sequence, kAck | (is_last && size != 0 ? kPsh : 0) | (has_fin ? kFin : 0), size);
  return size + (has_fin ? 1 : 0);
}

void TcpConnection::send_segment(TcpHost& host, uint32_t sequence, uint8_t flags, uint32_t payload_size,
                                 std::optional<SequenceRange> duplicate_range) {
  Segment segment{.flow = host.flow.get_reverse(),
                  .sequence = sequence,
                  .acknowledgement = receive_next_,
                  .window = update_receive_window(host.config),
                  .flags = static_cast<uint8_t>(flags | (is_ece_pending_ ? kEce : 0)),
                  .ttl = ttl_,
                  .payload_size = static_cast<uint16_t>(payload_size)};
  if (has_timestamps_) {
    segment.options.has_timestamps = true;
    segment.options.timestamp_value = timestamp_offset_ + static_cast<uint32_t>(host.now_ms);
    segment.options.timestamp_echo = peer_timestamp_;
  }
  // Only new data is ECN-capable (RFC 3168 sections 6.1.4 and 6.1.5).
  if (has_ecn_ && payload_size != 0 && sequence == send_max_) {
    segment.traffic_class = kEcnCapable;
    if (is_cwr_pending_) segment.flags |= kCwr;
    is_cwr_pending_ = false;
  }
  is_ack_pending_ = false;
  if (duplicate_range) return host.send_selective_ack(segment, *duplicate_range);
  if (reassembly_queue_ && payload_size == 0)
    return host.send_selective_ack(segment, reassembly_queue_->find_last_range());
  host.send_segment(segment,
                    payload_size == 0 ? nullptr : send_queue_.get_data() + (sequence - send_unacknowledged_));
}

// Returns the value of the window field. The right edge never moves back.
uint16_t TcpConnection::update_receive_window(const TcpConfig& config) {
  const uint32_t limit = receive_next_ + std::min(config.receive_window, 0xffffU << receive_window_scale_);
  is_window_stalled_ = is_send_queue_full(config);
  if (!is_window_stalled_ && is_before(receive_limit_, limit)) receive_limit_ = limit;
  const uint32_t window = is_before(receive_next_, receive_limit_) ? receive_limit_ - receive_next_ : 0;
  return static_cast<uint16_t>(std::min(window >> receive_window_scale_, 0xffffU));
}

void TcpConnection::reduce_congestion_window() {
  slow_start_threshold_ = std::max(congestion_window_ / 2, kMinCongestionWindow);
  congestion_window_ = slow_start_threshold_;
  recovery_sequence_ = send_max_;
  is_cwr_pending_ = has_ecn_;
}

bool TcpConnection::is_send_queue_full(const TcpConfig& config) const {
  return config.max_send_queue_size != 0 && send_queue_.get_size() > config.max_send_queue_size;
}

uint32_t TcpConnection::get_max_payload_size() const {
  return send_mss_ - (has_timestamps_ ? kTimestampOptionSize : 0);
}

}  // namespace syntick::lab
