// The clients are the lab's measuring instrument, so each test here makes the server misbehave.
#include "generators/client_fixture.hpp"

namespace syntick::lab {
namespace {

class ClientTest : public ClientFixture {
 protected:
  ClientTest() { plan_.clients.lifetime_s = 1e6; }
};

TEST_F(ClientTest, RecordsACorrectExchange) {
  const std::vector<uint8_t> response = accept_connection();
  send_to_client(make_reply(kAck, 100), std::span(response).subspan(100));
  send_to_client(make_reply(kAck), std::span(response).first(100));
  const ConnectionRecord record = finish_run();
  EXPECT_EQ(record.outcome, ConnectionOutcome::kOk);
  EXPECT_EQ(record.flow, syn_.flow);
  EXPECT_NEAR(record.syn_ack_s, 0.020, 0.002);
  EXPECT_NEAR(record.response_s, 0.040, 0.003);
  EXPECT_EQ(record.syn_count, 1);
  EXPECT_FALSE(record.is_impaired);
}

TEST_F(ClientTest, ResendsTheSynAtOneThreeAndSevenSecondsThenTimesOut) {
  start_connection();
  const std::vector<SentPacket> syns = advance_clock(11);
  ASSERT_EQ(syns.size(), 3U);
  for (int index = 0; index < 3; ++index) {
    EXPECT_NEAR(syns[index].time_s, (2 << index) - 1 + 0.01, 0.002);
    EXPECT_EQ(syns[index].segment.sequence, syn_.sequence);
  }
  EXPECT_EQ(connections_.at(0).outcome, ConnectionOutcome::kConnectTimeout);
  EXPECT_NEAR(connections_.at(0).end_s, 10, 0.002);
  EXPECT_EQ(host_->get_outstanding_count(), 0U);
}

TEST_F(ClientTest, SplitsWritesAtTheServersMss) {
  plan_.clients.request_segments = {10, 2000};
  start_connection();
  send_to_client(make_syn_ack());
  std::vector<int> sizes;
  for (const SentPacket& packet : exchange_packets()) sizes.push_back(packet.segment.payload_size);
  EXPECT_EQ(sizes, (std::vector{0, 10, 988, 988, 24}));
}

TEST_F(ClientTest, DetectsOneWrongByte) {
  std::vector<uint8_t> response = accept_connection();
  response.back() ^= 1;
  send_to_client(make_reply(kAck), response);
  EXPECT_EQ(finish_run().outcome, ConnectionOutcome::kWrongByte);
  EXPECT_EQ(counters_.attempts_succeeded.get(), 0U);
}

TEST_F(ClientTest, DetectsAnUnrequestedByte) {
  std::vector<uint8_t> response = accept_connection();
  response.push_back(0);
  send_to_client(make_reply(kAck), response);
  EXPECT_EQ(finish_run().outcome, ConnectionOutcome::kWrongByte);
}

TEST_F(ClientTest, DetectsAnEarlyFin) {
  const std::vector<uint8_t> response = accept_connection();
  send_to_client(make_reply(kAck | kFin), std::span(response).first(100));
  EXPECT_EQ(finish_run().outcome, ConnectionOutcome::kWrongByte);
}

TEST_F(ClientTest, DetectsASegmentOverItsMss) {
  plan_.clients.mss_mix = {{311, 1}};  // the timestamp option leaves 299 bytes
  const std::vector<uint8_t> response = accept_connection();
  send_to_client(make_reply(kAck), response);
  EXPECT_EQ(finish_run().outcome, ConnectionOutcome::kSegmentOverMss);
}

TEST_F(ClientTest, DetectsASegmentOverItsWindow) {
  const std::vector<uint8_t> response = accept_connection();
  send_to_client(make_reply(kAck, 65535 - 100), response);
  EXPECT_EQ(finish_run().outcome, ConnectionOutcome::kSegmentOverWindow);
}

TEST_F(ClientTest, DropsAResponseThatFailsPawsAndTimesOut) {
  const std::vector<uint8_t> response = accept_connection();
  Segment reply = make_reply(kAck);
  --reply.options.timestamp_value;
  send_to_client(reply, response);
  advance_clock(30);
  const ConnectionRecord record = connections_.at(0);
  EXPECT_EQ(record.outcome, ConnectionOutcome::kResponseTimeout);
  EXPECT_EQ(record.paws_drop_count, 1);
  EXPECT_NEAR(record.end_s - record.completion_s, 30, 0.002);
  EXPECT_EQ(counters_.half_accepted.get(), 1U);
}

TEST_F(ClientTest, OnlyAResetWithTheExactSequenceNumberEndsTheConnection) {
  accept_connection();
  send_to_client(make_reply(kRst, 1));
  EXPECT_EQ(exchange_packets().at(0).segment.flags, kAck);
  EXPECT_TRUE(connections_.empty());
  send_to_client(make_reply(kRst));
  const ConnectionRecord record = finish_run();
  EXPECT_EQ(record.outcome, ConnectionOutcome::kReset);
  EXPECT_TRUE(std::isnan(record.acknowledged_s));
}

TEST_F(ClientTest, RefusesASynAckThatAcceptsMoreThanWasOffered) {
  plan_.clients.stack_mix = {0, 0, 0, 0, 1};
  start_connection();
  std::array<Segment, 4> syn_acks;
  syn_acks.fill(make_syn_ack());
  syn_acks[0].options.has_timestamps = true;
  syn_acks[1].options.has_window_scale = true;
  syn_acks[2].options.sack_permitted = true;
  syn_acks[3].flags |= kEce;
  for (const Segment& syn_ack : syn_acks) send_to_client(syn_ack);
  EXPECT_TRUE(exchange_packets().empty());
  EXPECT_EQ(counters_.invalid_packets.get(), 4U);
}

TEST_F(ClientTest, SurvivesTheReplyToAForgedSynOnItsTuple) {
  start_connection();
  Segment forged = make_syn_ack();
  forged.acknowledgement += 12345;
  send_to_client(forged);
  const Segment reset = exchange_packets().at(0).segment;
  EXPECT_EQ(reset.flags, kRst);
  EXPECT_EQ(reset.sequence, forged.acknowledgement);

  send_to_client(make_syn_ack());
  const std::vector<uint8_t> response = answer_requests(exchange_packets());
  send_to_client(forged);
  EXPECT_EQ(exchange_packets().at(0).segment.flags, kAck);
  send_to_client(make_reply(kAck), response);
  EXPECT_EQ(finish_run().outcome, ConnectionOutcome::kOk);
  EXPECT_EQ(counters_.attempts_succeeded.get(), 1U);
  EXPECT_EQ(counters_.forged_syn_acks.get(), 2U);
}

TEST_F(ClientTest, CountsAndSamplesSynAcksForForgedSourcesWithoutReplying) {
  start_connection();
  Segment syn_ack = make_syn_ack();
  syn_ack.options.has_mss = false;
  for (uint32_t index = 0; index < 100; ++index) {
    syn_ack.flow.destination.words[3] += 1 << 16;
    send_to_client(syn_ack);
  }
  EXPECT_TRUE(exchange_packets().empty());
  EXPECT_EQ(counters_.forged_syn_acks.get(), 100U);
  EXPECT_GT(counters_.forged_syn_acks_checked.get(), 0U);
  EXPECT_EQ(counters_.invalid_packets.get(), counters_.forged_syn_acks_checked.get());
}

TEST_F(ClientTest, AppliesPathImpairmentsAndFlagsThem) {
  plan_.clients.impairments = {.loss = 0.1, .reorder = 0.2, .duplicate = 0.3};
  start_host();
  for (int count = 0; count < 20'000; ++count) host_->open_connection({0, Purpose::kAttempt, 0, 0});
  EXPECT_NEAR(advance_clock(0.015).size(), 20'000 * 0.9 * 0.8 * 1.3, 400);
  EXPECT_NEAR(advance_clock(0.010).size(), 20'000 * 0.9 * 0.2 * 1.3, 300);
  finish_run();
  EXPECT_NEAR(std::ranges::count_if(connections_, &ConnectionRecord::is_impaired), 20'000 * (1 - 0.9 * 0.8),
              250);
}

TEST_F(ClientTest, RecordsPipelinedSessionRequestsAndThoseOfABrokenSession) {
  plan_.sessions.count = 1;
  const std::vector<uint8_t> first_response = accept_connection(Purpose::kSession);
  send_to_client(make_reply(kAck), first_response);
  exchange_packets();
  const SessionRequest session_request{syn_.flow, {.scheduled_s = 0}};
  host_->send_session_requests(std::vector(3, session_request));
  const std::vector<uint8_t> responses = answer_requests(exchange_packets());
  send_to_client(make_reply(kAck, 64), std::span(responses).first(150));
  send_to_client(make_reply(kRst, 64 + 150));
  exchange_packets();
  host_->send_session_requests({&session_request, 1});

  std::vector<bool> is_answered;
  for (const RequestRecord& request : requests_) is_answered.push_back(!std::isnan(request.response_s));
  EXPECT_EQ(is_answered, (std::vector{true, true, false, false}));
  EXPECT_EQ(connections_.at(0).outcome, ConnectionOutcome::kReset);
  EXPECT_EQ(counters_.broken_connections.get(), 1U);
}

TEST_F(ClientTest, ClosesAfterItsLifetime) {
  plan_.clients.lifetime_s = 0;
  const std::vector<uint8_t> response = accept_connection();
  send_to_client(make_reply(kAck), response);
  EXPECT_NE(advance_clock(0.025).back().segment.flags & kFin, 0);
  ++received_size_;
  send_to_client(make_reply(kAck | kFin, 300));
  advance_clock(3);
  EXPECT_EQ(connections_.at(0).outcome, ConnectionOutcome::kOk);
  EXPECT_EQ(counters_.connections_open.get(), 0U);
}

}  // namespace
}  // namespace syntick::lab
