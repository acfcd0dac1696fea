// Opening, closing and timers. The receive and send paths are in their own files.
#include "tcp/connection.hpp"

#include <algorithm>

namespace syntick::lab {
namespace {

constexpr uint8_t kMaxBackoffCount = 12;
constexpr uint32_t kMaxRtoMs = 30'000;

}  // namespace

void TcpConnection::open(const TcpParameters& parameters, int64_t now_ms) {
  *this = {};
  state_ = State::kOpen;
  last_receive_ms_ = now_ms;
  last_unsolicited_ack_ms_ = static_cast<uint32_t>(now_ms) - kChallengeAckIntervalMs;
  send_unacknowledged_ = send_next_ = send_max_ = recovery_sequence_ = parameters.send_sequence;
  send_limit_ = parameters.send_sequence + parameters.send_window;
  receive_next_ = parameters.receive_sequence;
  receive_limit_ = parameters.receive_sequence + parameters.receive_window;
  congestion_window_ = kInitialCongestionWindow;
  slow_start_threshold_ = kMaxCongestionWindow;
  send_mss_ = parameters.send_mss;
  receive_mss_ = parameters.receive_mss;
  send_window_scale_ = parameters.send_window_scale;
  receive_window_scale_ = parameters.receive_window_scale;
  ttl_ = parameters.ttl;
  has_timestamps_ = parameters.has_timestamps;
  has_ecn_ = parameters.has_ecn;
  timestamp_offset_ = parameters.timestamp_value - static_cast<uint32_t>(now_ms);
  peer_timestamp_ = parameters.peer_timestamp_value;
  rtt_ms_ = parameters.rtt_ms;
  has_fixed_rtt_ = parameters.rtt_ms != 0;
}

void TcpConnection::write(std::span<const uint8_t> bytes) {
  if (state_ == State::kOpen && !is_close_requested_) send_queue_.append(bytes);
}

void TcpConnection::close() {
  if (is_close_requested_) return;
  is_close_requested_ = true;
  is_active_close_ = !has_received_fin_;
}

void TcpConnection::abort(TcpHost& host) {
  if (state_ == State::kOpen) send_segment(host, send_max_, kRst | kAck, 0);
  release(State::kClosed);
}

int64_t TcpConnection::get_deadline_ms(const TcpConfig& config) const {
  if (state_ == State::kClosed) return kNoDeadline;
  if (state_ == State::kTimeWait) return last_receive_ms_ + config.time_wait_ms;
  if (retransmit_deadline_ms_ != kNoDeadline || config.keepalive_idle_ms == 0) return retransmit_deadline_ms_;
  const uint32_t idle_ms = is_peer_confirmed_
                               ? config.keepalive_idle_ms
                               : std::min(config.first_keepalive_idle_ms, config.keepalive_idle_ms);
  return last_receive_ms_ + idle_ms + int64_t{keepalive_count_} * config.keepalive_interval_ms;
}

TcpEvents TcpConnection::handle_timer(TcpHost& host) {
  TcpEvents events;
  if (host.now_ms < get_deadline_ms(host.config)) return events;
  if (state_ == State::kTimeWait) {
    release(State::kClosed);
  } else if (retransmit_deadline_ms_ != kNoDeadline) {
    handle_retransmit_timeout(host, events);
  } else if (keepalive_count_ < host.config.keepalive_probe_count) {
    ++keepalive_count_;
    send_keepalive(host);
  } else {
    events.timed_out = true;
  }
  if (events.timed_out) release(State::kClosed);
  return events;
}

void TcpConnection::handle_retransmit_timeout(TcpHost& host, TcpEvents& events) {
  // The sum of the doubled RTOs so far is about twice the current one.
  const int64_t unanswered_ms =
      std::min(host.now_ms - last_receive_ms_, 2 * (int64_t{get_base_rto_ms(host.config)} << backoff_count_));
  if (unanswered_ms >= host.config.user_timeout_ms) {
    events.timed_out = true;
    return;
  }
  if (backoff_count_ < kMaxBackoffCount) ++backoff_count_;
  retransmit_deadline_ms_ = host.now_ms + get_rto_ms(host.config);
  if (send_max_ != send_unacknowledged_) {
    reduce_congestion_window();
    congestion_window_ = kMinCongestionWindow;
    is_recovering_ = is_timing_ = false;
    send_next_ = send_unacknowledged_;
    events.retransmitted = true;
    flush(host);
  }
  if (send_next_ == send_unacknowledged_) send_keepalive(host);  // the peer's window is closed
}

bool TcpConnection::handle_packet_too_big(TcpHost& host, uint32_t quoted_sequence, uint32_t mtu) {
  if (state_ != State::kOpen || quoted_sequence - send_unacknowledged_ >= send_max_ - send_unacknowledged_) {
    return false;
  }
  const bool is_ipv4 = host.flow.is_ipv4();
  const uint32_t headers_size = (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + kTcpHeaderSize;
  const uint32_t mss = std::max(mtu, is_ipv4 ? 576U : 1280U) - headers_size;
  if (mss >= send_mss_) return false;
  send_mss_ = static_cast<uint16_t>(mss);
  send_next_ = send_unacknowledged_;
  is_timing_ = false;
  flush(host);
  return true;
}

void TcpConnection::release(State state) {
  state_ = state;
  send_queue_ = {};
  reassembly_queue_.reset();
  retransmit_deadline_ms_ = kNoDeadline;
}

uint32_t TcpConnection::get_base_rto_ms(const TcpConfig& config) const {
  return rtt_ms_ == 0 ? config.initial_rto_ms : std::max(config.min_rto_ms, 2U * rtt_ms_);
}

uint32_t TcpConnection::get_rto_ms(const TcpConfig& config) const {
  return std::min(get_base_rto_ms(config) << backoff_count_, kMaxRtoMs);
}

}  // namespace syntick::lab
