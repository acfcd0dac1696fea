#include "filter/limits/source_rates.hpp"

#include "filter/limits_fixture.hpp"
#include "support/probe_segments.hpp"

namespace syntick::test {
namespace {

constexpr int kBurstSize = 8;
const Address kBot = parse_address("198.18.0.1");
const Address kPlayer = parse_address("198.18.0.2");

class SourceRatesTest : public LimitsFixture {
 protected:
  SourceRatesTest() { set_rate(1); }

  void set_rate(double rate) {
    rates_ = map_prefaulted_object<SourceRates>();
    rates_->initialize(rate, kLimitsHash);
    updates_.store_value({.source_rates = rates_});
  }

  std::vector<Segment> draw_completions(const Address& source, int count) {
    std::vector<Segment> completions(count);
    for (Segment& completion : completions) completion = complete_handshake(keys_.keys[0], draw_syn(source));
    return completions;
  }

  // Returns whether the SYN was answered or passed.
  bool try_connection(const Address& source) {
    const Segment syn = draw_syn(source);
    if (process_segment(syn) == Outcome::kSourceLimited) return false;
    EXPECT_EQ(process_segment(complete_handshake(keys_.keys[0], syn)), Outcome::kSegment);
    return true;
  }

  bool is_limited(const Address& source) {
    return process_segment(draw_syn(source)) == Outcome::kSourceLimited;
  }

  std::shared_ptr<SourceRates> rates_;
};

TEST_F(SourceRatesTest, AllowsTheBurstAndThenTheRate) {
  for (const double rate : {0.01, 1.0, 50.0, 20'000.0}) {
    set_rate(rate);
    const double burst_size = std::max<double>(rate, kBurstSize);
    int count = 0;
    while (try_connection(kBot)) ++count;
    EXPECT_NEAR(count, burst_size, 0.05 * burst_size) << rate;
    count = 0;
    for (int attempt = 0; attempt < 40'000; ++attempt, now_ns_ += static_cast<uint64_t>(kSecondNs / rate / 4))
      count += try_connection(kBot);
    EXPECT_NEAR(count, 10'000, 1 + rate / 25) << rate;
    EXPECT_FALSE(is_limited(kPlayer));
  }
}

TEST_F(SourceRatesTest, AnIpv6SourceIsItsSlash64) {
  for (int index = 0; index < kBurstSize; ++index)
    EXPECT_TRUE(try_connection(parse_address("2001:db8:1:2:" + std::to_string(index) + "::1")));
  EXPECT_TRUE(is_limited(parse_address("2001:db8:1:2:ffff::9")));
  EXPECT_FALSE(is_limited(parse_address("2001:db8:1:3::1")));
}

TEST_F(SourceRatesTest, SynsAndSegmentsWithoutACookieCountNothing) {
  std::vector<Segment> segments;
  for (Segment& completion : draw_completions(kPlayer, 1000)) {
    ++completion.acknowledgement;
    segments.insert(segments.end(), {draw_syn(kPlayer), completion});
  }
  process_segments(segments);
  EXPECT_FALSE(is_limited(kPlayer));
}

TEST_F(SourceRatesTest, ACookieCountsOnceWhileItIsValid) {
  set_rate(0.001);
  std::vector<Segment> copies = draw_completions(kPlayer, kBurstSize - 1);
  process_segments(copies);
  for (uint32_t round = 0; round < kProfileCount; ++round) {
    // Other sources' handshakes, of all slots, displace every entry of the filter's recent completions.
    for (uint32_t index = 0; index < 20; ++index) {
      std::vector<Segment> others(kMaxBatchSize);
      for (Segment& other : others)
        other = complete_handshake(keys_.keys[index % 3], generator_.draw_syn(true));
      process_segments(others);
    }
    std::ranges::fill(state_->recent_completions, SharedWord<uint32_t>{});
    std::rotate(keys_.keys, keys_.keys + 1, keys_.keys + 3);
    now_ns_ += 5 * kSecondNs;
    for (Segment& copy : copies) {
      copy.acknowledgement += 1U << kSequenceTagBits;
      copy.options = {};
      copy.payload_size = round % 2 * 8;
    }
    process_segments(copies);
  }
  EXPECT_TRUE(try_connection(kPlayer));
  EXPECT_TRUE(is_limited(kPlayer));
}

TEST_F(SourceRatesTest, ANewSlotForgetsTheCookiesOfAnExpiredOne) {
  const std::vector<Segment> completions = draw_completions(kBot, kBurstSize / 2);
  process_segments(completions);
  keys_.keys[0].slot += kMaxLiveSlots;
  process_segments(completions);
  EXPECT_TRUE(is_limited(kBot));
}

TEST_F(SourceRatesTest, CollectedCookiesAllPassAndArePaidForAfterwards) {
  EXPECT_EQ(std::ranges::count(process_segments(draw_completions(kBot, 5000)), Outcome::kSegment), 5000);
  now_ns_ += 4980 * kSecondNs;
  EXPECT_TRUE(is_limited(kBot));
  now_ns_ += 20 * kSecondNs;
  EXPECT_FALSE(is_limited(kBot));

  process_segments(draw_completions(kBot, 100'000));
  now_ns_ += SourceRates::kMaxDebtNs - 10 * kSecondNs;
  EXPECT_TRUE(is_limited(kBot));
  now_ns_ += 10 * kSecondNs;
  EXPECT_FALSE(is_limited(kBot));
}

TEST_F(SourceRatesTest, CountsAcrossWorkersAndInABacklog) {
  Filter other(kServices, state_);
  other.follow_limits(updates_);
  queue_.overflow_count = 1;
  const std::vector<Segment> segments(40 * kMaxBatchSize,
                                      Segment{.flow = draw_syn(kPlayer).flow, .flags = kAck});
  for (Filter* filter : {&filter_, &other}) {
    process_segments(segments, *filter);  // beyond kValidationLimit
    ASSERT_TRUE(filter->is_backlogged());
    process_segments(draw_completions(kBot, kBurstSize / 2), *filter);
  }
  EXPECT_TRUE(is_limited(kBot));
}

TEST_F(SourceRatesTest, ActsOnStandbyAndRefusedSynsDoNotEndIt) {
  FilterPolicy{.standby_rate = 1000}.apply_limits(*state_);
  while (try_connection(kBot)) {
  }
  EXPECT_EQ(count_packets(Outcome::kStandby), kBurstSize);
  std::vector<Segment> syns(10'000, draw_syn(kBot));
  syns[0].options = {.timestamp_value = 0,
                     .timestamp_echo = 0,
                     .mss = 48,
                     .window_scale = 0,
                     .has_mss = true,
                     .has_window_scale = false,
                     .sack_permitted = false,
                     .has_timestamps = false};
  EXPECT_EQ(std::ranges::count(process_segments(syns), Outcome::kSourceLimited), syns.size());
  EXPECT_EQ(process_segment(draw_syn(kPlayer)), Outcome::kStandby);
}

TEST_F(SourceRatesTest, LimitedSourcesUseUpNoReplyCap) {
  FilterPolicy{.max_reply_rate = 20'000}.apply_limits(*state_);
  process_segments(draw_completions(kBot, 1000));
  // Half of the cap, in one batch for each millisecond, beside a forged flood that makes the filter select.
  for (int time_ms = 0; time_ms < 300; ++time_ms, now_ns_ += kMillisecondNs) {
    std::vector<Segment> syns(kMaxBatchSize - 3, draw_syn(kBot));
    for (size_t index = 0; index < 200; ++index) syns[2 * index] = generator_.draw_syn(true);
    const std::vector<Outcome> outcomes = process_segments(syns);
    ASSERT_EQ(std::ranges::count(outcomes, Outcome::kSourceLimited), syns.size() - 200);
  }
  EXPECT_NEAR(count_packets(Outcome::kSynAnswered), 6500, 600);
}

TEST_F(SourceRatesTest, ProbesAreExempt) {
  const auto log = std::make_unique<ProbeLog>();
  set_probe_key(*log);
  filter_.set_probe_log(log.get());
  process_segments(draw_completions(kBot, kBurstSize));
  EXPECT_EQ(process_segment(make_probe(draw_syn(kBot).flow, kSyn, ProbeKind::kPath, 1)),
            Outcome::kSynAnswered);
  EXPECT_EQ(process_segment(make_probe(draw_syn(kBot).flow, kSyn, ProbeKind::kServerPath, 2)),
            Outcome::kStandby);
  EXPECT_TRUE(is_limited(kBot));
}

TEST_F(SourceRatesTest, SampledSegmentsAreRefunded) {
  process_segments(draw_completions(kPlayer, kBurstSize));
  process_segments(draw_completions(kBot, kBurstSize));
  now_ns_ += 480 * kMillisecondNs;  // 20 ms before the limits end; 30 samples refund 176 ms
  const std::vector<Segment> segments(kMaxBatchSize, Segment{.flow = draw_syn(kPlayer).flow, .flags = kAck});
  for (uint32_t count = 0; count < 30 * SourceRates::kRefundSampleSize; count += kMaxBatchSize)
    process_segments(segments);
  EXPECT_FALSE(is_limited(kPlayer));
  EXPECT_TRUE(is_limited(kBot));
}

// For ten minutes, 100 M ACKs per second with the player's address guess 4.5 cookies per second.
TEST_F(SourceRatesTest, GuessedCookiesLockNoPlayerOut) {
  constexpr uint64_t kSampleIntervalNs = SourceRates::kRefundSampleSize * kSecondNs / 100'000'000;
  const uint64_t key = kIpv4KeyBase | be32toh(kPlayer.words[3]);
  for (const uint64_t end_ns = now_ns_ + 600 * kSecondNs; now_ns_ < end_ns; now_ns_ += kSampleIntervalNs) {
    rates_->refund_guesses(key, kMaxLiveKeys, now_ns_);
    if (generator_.draw_below(1U << kSequenceTagBits) >= SourceRates::kRefundSampleSize * kMaxLiveKeys)
      continue;
    process_segments(draw_completions(kPlayer, 1));
    ASSERT_FALSE(is_limited(kPlayer));
  }
  EXPECT_GT(filter_.get_counters().completions[static_cast<size_t>(Validation::kValid)].get(), 2400);
}

TEST_F(SourceRatesTest, AMillionBotsAreLimitedAndNoPlayerIs) {
  constexpr uint32_t kCount = 1 << 20;
  const auto make_source = [](uint32_t index) {
    return index % 4 != 0 ? Address{{0, 0, Address::kIpv4Marker, to_wire(0xf000'0000 + index)}}
                          : Address{{to_wire(0x2001'0db8), to_wire(index + 1), 0, 1}};
  };
  const auto count_limited = [&](uint32_t first) {
    uint32_t count = 0;
    std::vector<PacketView> packets(kMaxBatchSize);
    for (uint32_t index = 0; index < kCount; ++index) {
      const Address source = make_source(first + index);
      uint8_t* data = bytes_[index % kMaxBatchSize].data();
      const Flow flow{source, source, 1, 1};
      packets[index % kMaxBatchSize] = {data, write_segment({.flow = flow}, nullptr, data)};
      if (index % kMaxBatchSize != kMaxBatchSize - 1) continue;
      SourceBatch batch;
      batch.packets = packets;
      rates_->prefetch_sources(batch);
      for (uint32_t round = 0; first == 0 && round < kBurstSize + 2; ++round) {
        for (const PacketView packet : packets)
          rates_->count_completion(load_source_key(packet), {.sequence = round}, round, now_ns_);
      }
      rates_->find_limited_sources(batch, now_ns_).visit_packets([&](uint32_t) { ++count; });
    }
    return count;
  };
  count_limited(0);
  EXPECT_EQ(count_limited(kCount) + count_limited(2 * kCount), 0);
  EXPECT_GT(count_limited(1), 0.999 * kCount);
}

}  // namespace
}  // namespace syntick::test
