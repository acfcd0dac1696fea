#include "node/flood_detector.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/services.hpp"

namespace syntick {
namespace {

class FloodDetectorTest : public testing::Test {
 protected:
  struct Event {
    int64_t time_ms;
    Flood flood;
  };
  struct Stream {
    TrafficKind kind;
    uint8_t service_index;
    uint64_t rate;  // a multiple of 100
    int64_t start_ms;
    int64_t end_ms;
  };

  FloodDetectorTest() {
    for (uint32_t index = 0; index < kMaxServices; ++index)
      list_.push_back(parse_service(fmt::format("192.0.2.{}:{}", 1 + index / 2, 80 + index % 2)));
    services_ = make_service_set(list_);
    detector_.set_services(services_);
  }

  void add_connections(uint64_t rate, int64_t start_ms, int64_t end_ms, int64_t round_trip_ms) {
    streams_.push_back({TrafficKind::kSyn, 0, rate, start_ms, end_ms});
    streams_.push_back({TrafficKind::kHandshake, 0, rate, start_ms + round_trip_ms, end_ms + round_trip_ms});
  }

  void run_until(int64_t end_ms) {
    for (; now_ms_ < end_ms; now_ms_ += 10) {
      if (now_ms_ % FloodDetector::kSampleIntervalMs == 0) {
        detector_.update_counts(totals_);
        for (const Flood& flood : detector_.take_sample(now_ms_, kUnixOffsetMs + now_ms_))
          events_.push_back({now_ms_, flood});
      }
      for (const Stream& stream : streams_) {
        if (stream.start_ms <= now_ms_ && now_ms_ < stream.end_ms)
          totals_.get_count(stream.service_index, stream.kind) += stream.rate / 100;
      }
    }
  }

  static constexpr int64_t kUnixOffsetMs = 1'800'000'000'000;

  std::vector<Service> list_;
  ServiceSet services_{};
  FloodDetector detector_;
  TrafficCounts totals_{};
  std::vector<Stream> streams_;
  std::vector<Event> events_;
  int64_t now_ms_ = 0;
};

TEST_F(FloodDetectorTest, ReportsTheExcessRateBelowTheThresholdWithoutProbes) {
  EXPECT_TRUE(detector_.get_excess_rates().empty());
  add_connections(3000, 0, 10'000, 80);
  streams_.push_back({TrafficKind::kSyn, 1, 1000, 0, 10'000});
  run_until(5000);
  EXPECT_EQ(detector_.get_excess_rates(), (ExcessRates{{"192.0.2.1:81", {{"syn", 1000}}}}));
  while (now_ms_ < 10'000) {
    detector_.update_probe_count(now_ms_ - 5000);
    run_until(now_ms_ + 10);
  }
  EXPECT_TRUE(detector_.get_excess_rates().empty());
  EXPECT_TRUE(events_.empty());
}

TEST_F(FloodDetectorTest, NamesEachKindWithinTwoSecondsBesideRealClients) {
  add_connections(30'000, 0, 1'000'000, 80);
  for (uint32_t kind_index = 0; kind_index < kFloodKindCount; ++kind_index) {
    for (const uint8_t index : {0, 3}) {
      const auto kind = static_cast<TrafficKind>(kind_index);
      const uint64_t rate = index == 0 ? 200'000 : 2'500;
      const int64_t start_ms = now_ms_ + 1000 + int64_t{50} * kind_index;
      streams_.push_back({kind, index, rate, start_ms, start_ms + 5000});
      streams_.push_back({kind, index, rate, start_ms + 2000, start_ms + 3500});
      events_.clear();
      run_until(now_ms_ + 10'000);

      ASSERT_EQ(events_.size(), 2);
      const std::string service = format_service(list_[index]);
      EXPECT_EQ(events_[0].flood.service,
                kind == TrafficKind::kOtherPort ? service.substr(0, service.find(':')) : service);
      EXPECT_EQ(events_[0].flood.kind, kind);
      EXPECT_LE(events_[0].time_ms, start_ms + 1750);
      EXPECT_NEAR(events_[0].flood.start_unix_time_ms - kUnixOffsetMs, start_ms, 500);
      EXPECT_LE(events_[1].time_ms, start_ms + 5000 + 2000);
      EXPECT_NEAR(events_[1].flood.duration_ms.value_or(0), 5000, 500);
      EXPECT_EQ(events_[1].flood.peak_rate,
                2 * rate + (kind == TrafficKind::kSyn && index == 0 ? 30'000 : 0));
    }
  }
}

TEST_F(FloodDetectorTest, ReconnectStormsAreNoFloods) {
  add_connections(30'000, 0, 1'000'000, 80);
  for (const int64_t round_trip_ms : {0, 100, 300, 450}) {
    for (const int64_t duration_ms : {100, 600, 1000, 1400, 13'000}) {
      const int64_t start_ms = now_ms_ + 3010;
      const int64_t end_ms = start_ms + duration_ms;
      add_connections(300'000, start_ms, end_ms, round_trip_ms);
      // Each player's dead session sends a last segment and is aborted.
      for (const TrafficKind kind : {TrafficKind::kAck, TrafficKind::kRst})
        streams_.push_back({kind, 0, 300'000, start_ms, end_ms});
      run_until(end_ms + 3000);
      ASSERT_TRUE(events_.empty()) << round_trip_ms << " ms, " << duration_ms << " ms";
    }
  }
}

TEST_F(FloodDetectorTest, BurstsAndEarlierCountsAreNoFloods) {
  totals_.get_count(0, TrafficKind::kSyn) = 1'000'000'000;
  streams_.push_back({TrafficKind::kAck, 0, 500'000, 2200, 2400});
  run_until(5000);
  totals_ = {};
  run_until(10'000);
  EXPECT_TRUE(events_.empty());
}

TEST_F(FloodDetectorTest, ThinlySpreadFloodIsNamedButBackgroundTrafficIsNot) {
  for (uint8_t index = 0; index < 100; ++index) streams_.push_back({TrafficKind::kSyn, index, 500, 0, 5000});
  streams_.push_back({TrafficKind::kSyn, 200, 100, 0, 10'000});
  run_until(10'000);
  ASSERT_EQ(events_.size(), 200);
  for (const Event& event : events_) EXPECT_EQ(event.flood.peak_rate, 500);
}

TEST_F(FloodDetectorTest, EndedFloodIsRetainedForScrapes) {
  streams_.push_back({TrafficKind::kRst, 0, 10'000, 0, 3000});
  const auto& series = detector_.get_series().at("192.0.2.1:80")[static_cast<size_t>(TrafficKind::kRst)];
  list_.resize(1);
  run_until(5000);
  EXPECT_TRUE(series && series->flood && series->flood->rate == 0);
  detector_.set_services(make_service_set(list_));
  const auto& reloaded = detector_.get_series().at("192.0.2.1:80")[static_cast<size_t>(TrafficKind::kRst)];
  run_until(FloodDetector::kRetentionMs);
  EXPECT_TRUE(reloaded && reloaded->flood);
  run_until(FloodDetector::kRetentionMs + 5000);
  EXPECT_TRUE(reloaded && !reloaded->flood && reloaded->count == 30'000);
}

TEST_F(FloodDetectorTest, ReloadEndsOnlyTheFloodsOfRemovedServices) {
  for (const uint8_t index : {0, 1})
    streams_.push_back({TrafficKind::kSyn, index, 10'000, 0, index == 0 ? 3000 : 9000});
  run_until(3010);
  list_[0] = parse_service("192.0.2.1:1000-1999");
  const std::vector<Flood> ended = detector_.set_services(make_service_set(list_, &services_));
  run_until(8000);
  ASSERT_EQ(ended.size(), 1);
  EXPECT_EQ(ended[0].service, "192.0.2.1:80");
  EXPECT_EQ(events_.size(), 2);
}

}  // namespace
}  // namespace syntick
