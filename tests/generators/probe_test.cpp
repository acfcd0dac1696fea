#include "generators/client_fixture.hpp"

namespace syntick::lab {
namespace {

class ProbeTest : public ClientFixture {
 protected:
  // Returns the SYN, after answering it.
  SentPacket start_probe(ProbeMode mode, double delay_s = 0) {
    plan_.clients.impairments.loss = 1;  // never applies to probes
    plan_.probes = {{.count = 1, .delay_s = delay_s, .mode = mode}};
    SentPacket syn = start_connection(Purpose::kProbe);
    send_to_client(make_syn_ack());
    return syn;
  }
};

TEST_F(ProbeTest, DelayedCompletionArrivesDelayAfterTheCookie) {
  const SentPacket syn = start_probe(ProbeMode::kDelayCompletion, 5);
  EXPECT_TRUE(advance_clock(4.99).empty());
  EXPECT_EQ(counters_.handshakes_in_flight.get(), 1U);
  const std::vector<SentPacket> packets = exchange_packets();
  ASSERT_EQ(packets.size(), 3U);
  // In whole microseconds, because the timer's rounding can reach the limit of 1 ms exactly.
  EXPECT_NEAR(std::round((packets[0].time_s - syn.time_s) * 1e6), 5'000'000, 1000);
  EXPECT_EQ(counters_.handshakes_in_flight.get(), 0U);
}

TEST_F(ProbeTest, DropFirstSegmentLosesTheAckAndTheFirstWriteOnce) {
  start_probe(ProbeMode::kDropFirstSegment);
  const std::vector<SentPacket> packets = advance_clock(0.3);
  ASSERT_EQ(packets.size(), 2U);
  EXPECT_EQ(packets[0].segment.sequence, syn_.sequence + 1 + 64);
  EXPECT_EQ(packets[1].segment.sequence, syn_.sequence + 1);
  EXPECT_NEAR(packets[1].time_s - packets[0].time_s, 0.2, 0.002);
}

TEST_F(ProbeTest, OtherServerChangesRouteAfterTheSynAck) {
  EXPECT_EQ(start_probe(ProbeMode::kOtherServer).route, Route::kToRouter);
  EXPECT_EQ(exchange_packets().at(0).route, Route::kToOtherServerRouter);
}

TEST_F(ProbeTest, OldSecretTakesItsCookieFromTheOffPathFilter) {
  EXPECT_EQ(start_probe(ProbeMode::kOldSecret).route, Route::kToOldSecretFilter);
  EXPECT_EQ(exchange_packets().at(0).route, Route::kToRouter);
}

TEST_F(ProbeTest, WrongTupleCompletesFromAnotherPort) {
  start_probe(ProbeMode::kWrongTuple);
  const Segment completion = exchange_packets().at(0).segment;
  EXPECT_EQ(completion.flow.source, syn_.flow.source);
  EXPECT_NE(completion.flow.source_port, syn_.flow.source_port);
  EXPECT_EQ(completion.acknowledgement, kServerSequence + 1);
}

TEST_F(ProbeTest, ReuseTupleAbandonsSilentlyAndReconnects) {
  start_probe(ProbeMode::kReuseTuple, 2);
  const std::vector<uint8_t> response = answer_requests(exchange_packets());
  send_to_client(make_reply(kAck), response);
  EXPECT_EQ(exchange_packets().at(0).segment.flags, kAck);
  send_to_client(make_reply(kAck, 299));  // a keepalive
  EXPECT_TRUE(advance_clock(1.99).empty());
  EXPECT_EQ(connections_.at(0).kind, ConnectionKind::kAuxiliary);

  const Segment syn = exchange_packets().at(0).segment;
  EXPECT_TRUE(syn.is_syn());
  EXPECT_EQ(syn.flow, syn_.flow);
  EXPECT_NE(syn.sequence, syn_.sequence);
  EXPECT_EQ(finish_run().kind, ConnectionKind::kProbe);
}

TEST_F(ProbeTest, ReplaySourcePublishesItsFirstDataSegment) {
  start_connection(Purpose::kReplaySource);
  send_to_client(make_syn_ack());
  exchange_packets();
  EXPECT_EQ(completion_size_, kIpv4HeaderSize + kTcpHeaderSize + 12 + 64);
}

}  // namespace
}  // namespace syntick::lab
