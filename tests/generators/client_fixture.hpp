// One ClientHost on a virtual clock, with the test as its server.
#pragma once

#include <gtest/gtest.h>

#include "base/clock.hpp"
#include "clients/client_host.hpp"
#include "generators/test_plan.hpp"
#include "packet/parse.hpp"
#include "responder/responder.hpp"

namespace syntick::lab {

class ClientFixture : public testing::Test, public RecordSink {
 protected:
  static constexpr uint32_t kServerSequence = 0xffffff00;  // the first response wraps around
  static constexpr uint32_t kServerTimestamp = 5000;

  // A packet that reached the far end of the client path.
  struct SentPacket {
    double time_s;
    Route route;
    Segment segment;
    std::vector<uint8_t> payload;
  };

  ClientFixture() { plan_.clients.stack_mix = {0, 1, 0, 0, 0}; }

  void write_connection(const ConnectionRecord& record) override { connections_.push_back(record); }
  void write_request(const RequestRecord& record) override { requests_.push_back(record); }
  void write_completion(uint32_t /*flood_index*/, PacketView packet) override {
    completion_size_ = packet.size;
  }

  // Creates the host from `plan_`.
  void start_host() {
    population_ = std::make_unique<Population>(plan_);
    host_ = std::make_unique<ClientHost>(*population_, Shard{}, delay_queue_, *this, counters_, now_ns_);
    host_->start_run(0);
  }

  // Returns the packets that arrive meanwhile.
  std::vector<SentPacket> advance_clock(double duration_s) {
    std::vector<SentPacket> sent;
    for (const int64_t end_ns = now_ns_ + convert_to_nanoseconds(duration_s); now_ns_ < end_ns;) {
      now_ns_ += kNanosecondsPerMillisecond / 4;
      host_->advance_time(now_ns_);
      for (std::span<const DelayedPacket> packets;
           !(packets = delay_queue_.pop_due_packets(now_ns_)).empty();) {
        host_->deliver_packets(packets);
        for (const auto [route, packet] : packets) {
          if (route != Route::kToClient) sent.push_back(parse_sent_packet(route, packet));
        }
      }
    }
    return sent;
  }

  SentPacket parse_sent_packet(Route route, PacketView packet) const {
    Segment segment;
    EXPECT_TRUE(parse_segment(packet, segment) == ParseStatus::kOk &&
                has_valid_checksums(packet.data, segment));
    return {convert_to_seconds(now_ns_),
            route,
            segment,
            {packet.data + segment.payload_offset, packet.data + packet.size}};
  }

  // One RTT and a little more.
  std::vector<SentPacket> exchange_packets() { return advance_clock(0.021); }

  void send_to_client(Segment segment, std::span<const uint8_t> payload = {}) {
    std::vector<uint8_t> bytes(kPacketReadSize + payload.size());
    segment.payload_size = static_cast<uint16_t>(payload.size());
    const PacketView packet{bytes.data(), write_segment(segment, payload.data(), bytes.data())};
    host_->receive_packets({&packet, 1});
  }

  // Starts the host and one connection, and returns when its SYN has arrived.
  SentPacket start_connection(Purpose purpose = Purpose::kAttempt) {
    start_host();
    if (purpose == Purpose::kSession) {
      host_->open_session(0, population_->make_session_tuples().at(0));
    } else {
      host_->open_connection({0, purpose, 0, 0});
    }
    SentPacket syn = advance_clock(0.0102).at(0);
    syn_ = syn.segment;
    return syn;
  }

  // The server's segment at `offset` in its stream. It acknowledges `received_size_` bytes.
  Segment make_reply(uint8_t flags, uint32_t offset = 0) const {
    Segment reply{.flow = syn_.flow.get_reverse(),
                  .sequence = kServerSequence + 1 + offset,
                  .acknowledgement = syn_.sequence + 1 + received_size_,
                  .window = 16384,
                  .flags = flags};
    reply.options.has_timestamps = syn_.options.has_timestamps;
    reply.options.timestamp_value = kServerTimestamp;
    reply.options.timestamp_echo = syn_.options.timestamp_value;
    return reply;
  }

  Segment make_syn_ack() const {
    Segment syn_ack = make_reply(kSyn | kAck, UINT32_MAX);
    syn_ack.acknowledgement = syn_.sequence + 1;
    syn_ack.options.has_mss = true;
    syn_ack.options.mss = 1000;
    return syn_ack;
  }

  // The correct responses to the requests in `packets`.
  std::vector<uint8_t> answer_requests(const std::vector<SentPacket>& packets) {
    std::vector<uint8_t> bytes;
    for (const SentPacket& packet : packets) {
      received_size_ += packet.segment.payload_size;
      for (std::span<const uint8_t> input = packet.payload; !input.empty();) {
        const GameResponse response = parser_.parse_request(input).value_or(GameResponse{});
        bytes.resize(bytes.size() + response.size);
        write_stream_bytes(response.digest, 0, std::span(bytes).last(response.size));
      }
    }
    return bytes;
  }

  // Completes a handshake, and returns the correct first response without sending it.
  std::vector<uint8_t> accept_connection(Purpose purpose = Purpose::kAttempt) {
    start_connection(purpose);
    send_to_client(make_syn_ack());
    return answer_requests(exchange_packets());
  }

  // Delivers what is on the path, ends the run and returns the last record.
  ConnectionRecord finish_run() {
    exchange_packets();
    host_->finish_run();
    return connections_.at(connections_.size() - 1);
  }

  Plan plan_ = make_test_plan();
  std::unique_ptr<Population> population_;
  int64_t now_ns_ = 0;
  DelayQueue delay_queue_{0};
  ClientCounters counters_;
  std::unique_ptr<ClientHost> host_;
  std::vector<ConnectionRecord> connections_;
  std::vector<RequestRecord> requests_;
  uint32_t completion_size_ = 0;

  Segment syn_;
  GameRequestParser parser_;
  uint32_t received_size_ = 0;
};

}  // namespace syntick::lab
