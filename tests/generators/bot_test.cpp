#include <map>

#include "base/errors.hpp"
#include "generators/client_fixture.hpp"

namespace syntick::lab {
namespace {

class BotTest : public ClientFixture {
 protected:
  BotTest() {
    plan_.floods = {{.kind = FloodKind::kIdleConnection,
                     .interval = {1, 5},
                     .rate_pps = 5000,
                     .source_prefixes = {parse_prefix("198.18.128.0/28")},
                     .idle_duration_s = 2}};
  }

  // Returns when the SYN has arrived.
  void start_bot() {
    start_host();
    host_->open_connection({0, Purpose::kBot, 0, kNoAddressIndex, parse_address("198.18.128.1")});
    syn_ = advance_clock(0.0102).at(0).segment;
  }

  std::vector<ScheduledConnection> list_bots() {
    population_ = std::make_unique<Population>(plan_);
    std::vector<ScheduledConnection> bots;
    for (ConnectionSchedule schedule(*population_); schedule.get_next_time_s() != kEndOfSchedule;) {
      if (const ScheduledConnection next = schedule.pop_connection(); next.purpose == Purpose::kBot)
        bots.push_back(next);
    }
    return bots;
  }
};

TEST_F(BotTest, SendsOneSynAndCountsAsNoFailure) {
  start_bot();
  EXPECT_TRUE(advance_clock(12).empty());
  EXPECT_EQ(connections_.at(0).kind, ConnectionKind::kBot);
  EXPECT_EQ(connections_.at(0).outcome, ConnectionOutcome::kConnectTimeout);
  EXPECT_EQ(counters_.attempts.get() + counters_.attempts_failed.get(), 0U);
  EXPECT_EQ(host_->get_outstanding_count(), 0U);
}

TEST_F(BotTest, AcknowledgesWhateverItGetsAndResetsAfterItsIdleDuration) {
  start_bot();
  const std::vector<uint8_t> greeting(10);
  for (const uint32_t expected_offset : {0, 0, 10, 11}) {
    if (expected_offset == 0) send_to_client(make_syn_ack());
    if (expected_offset == 10) send_to_client(make_reply(kAck), greeting);
    if (expected_offset == 11) send_to_client(make_reply(kAck | kFin, 10));
    const std::vector<SentPacket> packets = exchange_packets();
    ASSERT_EQ(packets.size(), 1U);
    EXPECT_EQ(packets[0].segment.flags, kAck);
    EXPECT_EQ(packets[0].segment.payload_size, 0);
    EXPECT_EQ(packets[0].segment.acknowledgement, kServerSequence + 1 + expected_offset);
  }
  const std::vector<SentPacket> packets = advance_clock(3);
  ASSERT_EQ(packets.size(), 1U);
  EXPECT_EQ(packets[0].segment.flags, kRst | kAck);
  EXPECT_EQ(packets[0].segment.sequence, syn_.sequence + 1);
  EXPECT_NEAR(packets[0].time_s, 2.03, 0.005);
  EXPECT_EQ(counters_.forged_syn_acks.get() + counters_.half_accepted.get(), 0U);
}

TEST_F(BotTest, ResetsAtTheEndOfTheRun) {
  start_bot();
  send_to_client(make_syn_ack());
  exchange_packets();
  const std::vector<SentPacket> packets =
      advance_clock(convert_to_seconds(host_->schedule_bot_resets() - now_ns_));
  ASSERT_EQ(packets.size(), 1U);
  EXPECT_EQ(packets[0].segment.flags, kRst | kAck);
}

TEST_F(BotTest, ArrivesAsAPoissonProcessWithinItsPulses) {
  plan_.floods[0].pulse_off_s = 1;
  const std::vector<ScheduledConnection> bots = list_bots();
  EXPECT_NEAR(bots.size(), 10'000, 400);
  size_t long_gap_count = 0;
  for (size_t index = 1; index < bots.size(); ++index) {
    EXPECT_EQ(static_cast<int>(bots[index].time_s) % 2, 1);
    long_gap_count += bots[index].time_s - bots[index - 1].time_s > 1 / 5000.0 ? 1 : 0;
  }
  EXPECT_NEAR(long_gap_count, bots.size() / std::exp(1), 200);
}

TEST_F(BotTest, AddressesAreUniformOutsideThePool) {
  plan_.clients.source_prefixes = plan_.floods[0].source_prefixes;
  plan_.clients.ipv6_fraction = 0;
  plan_.clients.source_count = 6;
  std::map<uint32_t, uint32_t> counts;
  for (const ScheduledConnection& bot : list_bots()) ++counts[bot.address.words[3]];
  EXPECT_EQ(counts.size(), 10U);
  for (const auto& [address, count] : counts) EXPECT_NEAR(count, 2000, 200);
  for (uint32_t index = 0; index < 6; ++index)
    EXPECT_FALSE(counts.contains(population_->get_address(index).words[3]));
  plan_.clients.source_count = 16;
  EXPECT_THROW(list_bots(), InputError);
}

}  // namespace
}  // namespace syntick::lab
