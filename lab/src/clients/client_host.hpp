// The TCP clients of one shard and their emulated network path. No sockets or clocks: packets and the time
// come in through calls, and packets leave through the DelayQueue.
#pragma once

#include <span>
#include <vector>

#include "clients/counters.hpp"
#include "clients/delay_queue.hpp"
#include "clients/port_allocator.hpp"
#include "clients/record_sink.hpp"
#include "clients/schedule.hpp"
#include "clients/shard.hpp"
#include "model/game_protocol.hpp"
#include "tcp/connection.hpp"
#include "tcp/connection_table.hpp"
#include "tcp/timer_wheel.hpp"

namespace syntick::lab {

struct SessionRequest {
  Flow flow;  // from the client to the service
  RequestRecord record;
};

class ClientHost {
 public:
  // The references must outlive the host. The expected counts are of connections at once, and in the whole
  // run.
  ClientHost(const Population& population, Shard shard, DelayQueue& delay_queue, RecordSink& sink,
             ClientCounters& counters, int64_t now_ns, size_t expected_connection_count = 0,
             size_t expected_total_count = 0);

  // Sets the monotonic time of the following calls, and runs the timers that have expired.
  void advance_time(int64_t now_ns);
  // Fixes t = 0. The path has no loss, reordering or duplication before this call.
  void start_run(int64_t start_ns);

  // The shard's sessions must be opened in ascending order, before any other connection.
  void open_session(uint32_t session_index, const SessionTuple& tuple);
  void open_connection(const ScheduledConnection& scheduled);
  void send_session_requests(std::span<const SessionRequest> requests);

  // Takes up to kMaxBatchSize packets from the tunnel, with kSmallPacketSize readable bytes each. Discards
  // those for forged sources, and puts the others on the path.
  void receive_packets(std::span<const PacketView> packets);
  // Takes packets that have crossed the path, and handles those of Route::kToClient.
  void deliver_packets(std::span<const DelayedPacket> packets);

  // A time up to `limit_ns` before which no timer expires.
  int64_t get_next_deadline_ns(int64_t limit_ns) const;
  // Connections that have not sent their first request yet, plus unanswered requests.
  size_t get_outstanding_count() const { return connecting_count_ + pending_request_count_; }
  // Spreads the resets of the remaining bots, and returns the time by which all have crossed the path.
  int64_t schedule_bot_resets();
  // Records the connections that are still open.
  void finish_run();

 private:
  enum class State : uint8_t {
    kSynSent,
    kHoldingCompletion,  // a probe that has its SYN-ACK
    kEstablished,
    kClosing,    // after the FIN
    kAbandoned,  // a reuse_tuple probe before it reconnects
  };

  // All times are monotonic. Those of `record` are rebased on t = 0 when it is written.
  struct Connection {
    State state = State::kSynSent;
    Purpose purpose = Purpose::kAttempt;
    Route route = Route::kToRouter;
    uint8_t hop_count = 0;
    bool has_sack = false;
    uint32_t initial_sequence = 0;
    uint32_t initial_timestamp = 0;
    uint32_t response_offset = 0;  // verified bytes of the first pending request's response
    PooledQueue pending_requests;
    int64_t state_deadline_ms = kNoDeadline;
    double last_impairment_s = kNever;
    TcpConnection tcp;
    ConnectionRecord record;
  };

  struct PendingRequest {
    GameResponse response{};
    int64_t deadline_ms = 0;
    RequestRecord record{};
    bool is_first = false;  // of its connection, so it has no RequestRecord
  };

  // Connects one call on a TcpConnection with this host.
  class TcpAdapter final : public TcpHost {
   public:
    TcpAdapter(ClientHost& host, uint32_t index);

    void send_segment(const Segment& segment, const uint8_t* payload) override;
    void send_selective_ack(const Segment& segment, SequenceRange received_range) override;
    void deliver_bytes(std::span<const uint8_t> bytes) override;
    void deliver_end_of_stream() override;
    bool allow_challenge_ack() override;

    bool drops_segments = false;

   private:
    ClientHost& host_;
    Connection& connection_;
  };

  struct ParsedPacket {
    PacketView packet{};
    Segment segment;
  };

  // With a million connections, every access is a cache miss. Calls `handle(item)` for each item after
  // prefetching the connection of `get_flow(item)`, so that the misses of several items overlap.
  template <class Items, class GetFlow, class Handle>
  void handle_with_prefetch(const Items& items, GetFlow get_flow, Handle handle) {
    for (size_t first = 0; first < items.size(); first += kPrefetchCount) {
      const auto group = std::span(items).subspan(first, std::min(kPrefetchCount, items.size() - first));
      for (const auto& item : group) table_.prefetch(get_flow(item));
      for (const auto& item : group) timers_.prefetch(table_.prefetch_match(get_flow(item)));
      for (const auto& item : group) handle(item);
    }
  }
  static constexpr size_t kPrefetchCount = 16;

  // client_host.cpp
  std::optional<uint32_t> find_free_address(uint32_t address_index);
  uint32_t add_connection(const Flow& flow, const ScheduledConnection& scheduled, double rtt_quantile);
  void handle_timer(uint32_t index);
  void handle_state_deadline(uint32_t index);
  void update_connection(uint32_t index, TcpEvents events = {});
  void end_connection(uint32_t index);
  void abandon_connection(uint32_t index);
  void record_connection(Connection& connection);
  void write_record(ConnectionRecord record);
  void record_missing_port(const ScheduledConnection& scheduled);
  void count_failure(const Connection& connection);
  const ProbePlan* get_probe(const Connection& connection) const;
  bool has_probe_mode(const Connection& connection, ProbeMode mode) const;

  // client_handshake.cpp
  void start_handshake(uint32_t index);
  void send_syn(Connection& connection);
  void receive_in_syn_sent(uint32_t index, const Segment& segment);
  bool is_valid_syn_ack(const Connection& connection, const Segment& syn_ack) const;
  void accept_syn_ack(uint32_t index, const Segment& syn_ack);
  uint32_t move_to_other_port(uint32_t index, uint32_t address_index);
  void send_completion(uint32_t index);
  SynFields get_syn_fields(const Connection& connection) const;

  // client_bots.cpp
  void open_bot(const ScheduledConnection& scheduled);
  void complete_bot_handshake(uint32_t index);
  void reset_bot(uint32_t index);
  size_t get_bot_address_bit(uint32_t last_address_word) const {
    return scale_to_range(static_cast<uint32_t>(mix_bits(last_address_word)),
                          static_cast<uint32_t>(bot_address_bits_.size()));
  }

  // client_requests.cpp
  void send_session_request(const SessionRequest& request);
  std::span<const uint8_t> create_request(Connection& connection, uint32_t request_size,
                                          uint32_t response_size, PendingRequest request);
  void verify_response_bytes(Connection& connection, std::span<const uint8_t> bytes);
  void finish_request(Connection& connection, bool is_answered);
  void handle_first_response(Connection& connection);

  // client_path.cpp
  void send_segment(Connection& connection, const Segment& segment, const uint8_t* payload,
                    std::optional<SequenceRange> sack_block = {});
  void delay_packet(Connection& connection, Route route, PacketView packet);
  void parse_packet(PacketView packet);
  void receive_candidate(PacketView packet, const Segment& segment);
  void deliver_segment(PacketView packet, const Segment& segment);
  void check_forged_syn_ack(PacketView packet);
  bool take_unsolicited_reply_token();

  const Population& population_;
  const Plan& plan_;
  Shard shard_;
  DelayQueue& delay_queue_;
  RecordSink& sink_;
  ClientCounters& counters_;
  TcpConfig tcp_config_;
  Random random_;

  int64_t now_ns_ = 0;
  int64_t now_ms_ = 0;
  double now_s_ = 0;
  double start_s_ = kNever;

  ConnectionTable<Connection> table_;  // keyed by the flow from the service to the client
  TimerWheel timers_;
  PortAllocator ports_;
  std::vector<bool> bot_address_bits_;  // a Bloom filter, which spares most replies to forged SYNs a lookup
  QueuePool<PendingRequest> requests_;
  size_t connecting_count_ = 0;
  size_t pending_request_count_ = 0;
  std::vector<ConnectionRecord> records_before_start_;

  uint32_t batches_until_check_ = 0;
  uint32_t unsolicited_reply_tokens_ = 0;
  std::vector<ParsedPacket> parsed_packets_;
  std::vector<uint8_t> request_buffer_;
  std::vector<uint8_t> expected_bytes_;
  std::vector<uint8_t> packet_buffer_;
};

}  // namespace syntick::lab
