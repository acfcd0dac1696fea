// A small TCP endpoint for connections whose handshake is complete. It has no sockets or clocks, and an
// idle connection owns no heap memory. It has no delayed ACKs or Nagle algorithm, and ignores SACK blocks.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <span>

#include "packet/segment.hpp"
#include "tcp/buffers.hpp"

namespace syntick::lab {

inline constexpr int64_t kNoDeadline = std::numeric_limits<int64_t>::max();

// Shared by all connections of a host.
struct TcpConfig {
  uint32_t receive_window = 256 * 1024;  // at most 65,535 takes effect without window scaling
  // The receive window stops advancing while more than this is queued for sending. 0: no limit.
  uint32_t max_send_queue_size = 0;
  uint32_t min_rto_ms = 200;          // the RTO is max(min_rto_ms, 2 RTT) and doubles
  uint32_t initial_rto_ms = 400;      // until the RTT is known
  uint32_t user_timeout_ms = 60'000;  // without any acceptable segment, while data is unacknowledged
  uint32_t time_wait_ms = 60'000;
  uint32_t keepalive_idle_ms = 0;             // 0: no keepalives
  uint32_t first_keepalive_idle_ms = 10'000;  // until the peer acknowledges data or answers a keepalive
  uint32_t keepalive_interval_ms = 5'000;
  uint32_t keepalive_probe_count = 4;
  // One captured segment can be replayed at any rate. Linux answers every duplicate that has data.
  uint32_t duplicate_answer_interval_ms = 20;
};

// The result of the handshake.
struct TcpParameters {
  uint32_t send_sequence = 0;     // own initial sequence number + 1
  uint32_t receive_sequence = 0;  // the peer's initial sequence number + 1
  uint32_t send_window = 0;       // in bytes
  uint32_t receive_window = 0;    // in bytes, as announced in the own SYN or SYN-ACK
  uint16_t send_mss = 0;          // announced by the peer
  uint16_t receive_mss = 0;       // announced to the peer
  uint8_t send_window_scale = 0;  // announced by the peer; both scales are 0 unless both sides sent one
  uint8_t receive_window_scale = 0;
  uint8_t ttl = kDefaultTtl;
  bool has_timestamps = false;
  bool has_ecn = false;
  uint32_t timestamp_value = 0;       // own timestamp clock now; it ticks once per millisecond
  uint32_t peer_timestamp_value = 0;  // seeds PAWS
  uint16_t rtt_ms = 0;                // 0: measure it
};

// What the owner of a connection passes to each call, typically an adapter on the stack.
class TcpHost {
 public:
  // `flow` is that of incoming segments. `now_ms` is monotonic.
  TcpHost(const TcpConfig& host_config, const Flow& incoming_flow, int64_t time_ms)
      : config(host_config), flow(incoming_flow), now_ms(time_ms) {}

  // `payload` has segment.payload_size bytes and is valid during the call.
  virtual void send_segment(const Segment& segment, const uint8_t* payload) = 0;
  // For a segment without payload after a duplicate (RFC 2883), or while there is a gap. A host that
  // negotiated SACK adds `received_range`.
  virtual void send_selective_ack(const Segment& segment, SequenceRange /*received_range*/) {
    send_segment(segment, nullptr);
  }
  // The next bytes of the stream. May call write() and close() on the connection, and nothing else.
  virtual void deliver_bytes(std::span<const uint8_t> bytes) = 0;
  // The peer's FIN follows the last byte. May call write() and close() on the connection.
  virtual void deliver_end_of_stream() {}
  // A host-wide rate limit for challenge ACKs (RFC 5961 section 7).
  virtual bool allow_challenge_ack() { return true; }

  const TcpConfig& config;
  const Flow& flow;
  const int64_t now_ms;

 protected:
  ~TcpHost() = default;
};

// What one call observed.
struct TcpEvents {
  bool was_reset : 1 = false;  // by an RST with the exact sequence number; now closed
  bool timed_out : 1 = false;  // now closed
  bool retransmitted : 1 = false;
  bool failed_paws : 1 = false;  // dropped; also happens to reordered segments
  // Protocol violations by the peer, in a segment that belongs to this connection:
  bool exceeded_mss : 1 = false;
  bool exceeded_window : 1 = false;  // dropped
  bool lacked_timestamps : 1 = false;

  bool has_violation() const { return exceeded_mss || exceeded_window || lacked_timestamps; }
};

// After any call, the owner releases the connection if is_closed(), and otherwise arranges a call of
// handle_timer() at get_deadline_ms() or earlier.
class TcpConnection {
 public:
  // Sends nothing. A client completes the handshake with send_ack().
  void open(const TcpParameters& parameters, int64_t now_ms);

  // `payload` has segment.payload_size bytes. Ends with flush(), so ACKs are piggybacked on replies.
  TcpEvents receive_segment(TcpHost& host, const Segment& segment, const uint8_t* payload);
  // Does nothing before the deadline.
  TcpEvents handle_timer(TcpHost& host);
  // Applies an ICMP "packet too big" error if `quoted_sequence` is in flight. Returns whether it did.
  bool handle_packet_too_big(TcpHost& host, uint32_t quoted_sequence, uint32_t mtu);

  // Queue bytes or the FIN. Writes after close() are ignored.
  void write(std::span<const uint8_t> bytes);
  void close();
  // Sends as much of the queue as the windows allow. A flush after each write keeps segment boundaries.
  void flush(TcpHost& host);
  void send_ack(TcpHost& host);
  void send_keepalive(TcpHost& host);
  // Sends an RST and closes.
  void abort(TcpHost& host);

  int64_t get_deadline_ms(const TcpConfig& config) const;
  bool is_closed() const { return state_ == State::kClosed; }
  bool is_time_wait() const { return state_ == State::kTimeWait; }
  bool has_received_fin() const { return has_received_fin_; }
  // Bytes written and not yet acknowledged.
  uint32_t get_send_queue_size() const { return send_queue_.get_size(); }
  // When the last acceptable segment arrived.
  int64_t get_last_receive_ms() const { return last_receive_ms_; }
  uint32_t get_receive_next() const { return receive_next_; }
  // From the oldest unacknowledged byte to the right edge of the peer's window.
  SequenceRange get_send_window() const { return {send_unacknowledged_, send_limit_}; }
  // True if both the sequence and the acknowledgement number are plausible for this connection.
  bool is_in_window(const Segment& segment) const;

 private:
  enum class State : uint8_t { kClosed, kOpen, kTimeWait };

  // Large enough that typical requests and responses take one round trip.
  static constexpr uint32_t kInitialCongestionWindow = 64 * 1024;
  static constexpr uint32_t kMaxCongestionWindow = 512 * 1024;
  static constexpr uint32_t kMinCongestionWindow = 8 * 1024;
  // How far a delayed segment's sequence and acknowledgement numbers may lag.
  static constexpr uint32_t kMaxSequenceLag = 1024 * 1024;
  static constexpr uint32_t kChallengeAckIntervalMs = 500;
  static constexpr uint32_t kTimestampOptionSize = 12;
  static constexpr uint8_t kEcnCapable = 2;
  static constexpr uint8_t kCongestionExperienced = 3;

  bool check_segment(TcpHost& host, const Segment& segment, TcpEvents& events);
  void receive_reset(TcpHost& host, const Segment& segment, TcpEvents& events);
  void receive_ack(TcpHost& host, const Segment& segment, TcpEvents& events);
  void receive_payload(TcpHost& host, const Segment& segment, const uint8_t* payload);
  void advance_send_window(TcpHost& host, uint32_t acknowledgement, TcpEvents& events);
  void consume_bytes(TcpHost& host, uint32_t sequence, std::span<const uint8_t> bytes, bool has_fin);
  void handle_retransmit_timeout(TcpHost& host, TcpEvents& events);
  void retransmit_first_segment(TcpHost& host, TcpEvents& events);
  void answer_duplicate(TcpHost& host, const Segment& segment);
  void send_challenge_ack(TcpHost& host);
  void send_segment(TcpHost& host, uint32_t sequence, uint8_t flags, uint32_t payload_size,
                    std::optional<SequenceRange> duplicate_range = {});
  uint32_t send_from_queue(TcpHost& host, uint32_t sequence, uint32_t max_size);
  void reduce_congestion_window();
  void release(State state);
  bool is_ack_plausible(uint32_t acknowledgement) const;
  bool is_send_queue_full(const TcpConfig& config) const;
  uint16_t update_receive_window(const TcpConfig& config);
  uint32_t get_max_payload_size() const;
  uint32_t get_base_rto_ms(const TcpConfig& config) const;
  uint32_t get_rto_ms(const TcpConfig& config) const;

  SendQueue send_queue_;  // starts at send_unacknowledged_
  std::unique_ptr<ReassemblyQueue> reassembly_queue_;
  int64_t last_receive_ms_ = 0;
  int64_t retransmit_deadline_ms_ = kNoDeadline;  // also the zero-window probe timer

  uint32_t send_unacknowledged_ = 0;
  uint32_t send_next_ = 0;  // moves back on a retransmission timeout
  uint32_t send_max_ = 0;
  uint32_t send_limit_ = 0;  // the right edge of the peer's window
  uint32_t congestion_window_ = 0;
  uint32_t slow_start_threshold_ = 0;
  uint32_t recovery_sequence_ = 0;  // send_max_ at the last congestion signal
  uint32_t receive_next_ = 0;
  uint32_t receive_limit_ = 0;  // the right edge of the own window
  uint32_t timestamp_offset_ = 0;
  uint32_t peer_timestamp_ = 0;
  uint32_t timed_sequence_ = 0;  // its acknowledgement ends the RTT measurement
  uint32_t timed_since_ms_ = 0;
  uint32_t last_unsolicited_ack_ms_ = 0;

  uint16_t send_mss_ = 0;
  uint16_t receive_mss_ = 0;
  uint16_t rtt_ms_ = 0;
  uint8_t send_window_scale_ = 0;
  uint8_t receive_window_scale_ = 0;
  uint8_t ttl_ = 0;
  uint8_t backoff_count_ = 0;
  uint8_t keepalive_count_ = 0;
  uint8_t duplicate_ack_count_ = 0;
  State state_ = State::kClosed;
  bool has_timestamps_ : 1 = false;
  bool has_ecn_ : 1 = false;
  bool has_fixed_rtt_ : 1 = false;
  bool is_timing_ : 1 = false;
  bool is_recovering_ : 1 = false;
  bool is_peer_confirmed_ : 1 = false;
  bool is_ack_pending_ : 1 = false;
  bool is_window_stalled_ : 1 = false;  // by max_send_queue_size
  bool is_ece_pending_ : 1 = false;
  bool is_cwr_pending_ : 1 = false;
  bool is_close_requested_ : 1 = false;
  bool is_active_close_ : 1 = false;
  bool is_fin_acknowledged_ : 1 = false;
  bool has_received_fin_ : 1 = false;
};

}  // namespace syntick::lab
