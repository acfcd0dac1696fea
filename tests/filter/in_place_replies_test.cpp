#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "filter/filter.hpp"
#include "support/probe_segments.hpp"

namespace syntick::test {
namespace {

class InPlaceRepliesTest : public testing::TestWithParam<InstructionSet> {
 protected:
  InPlaceRepliesTest() {
    filter_.allow_in_place_replies();
    filter_.follow_limits(limits_);
    set_probe_key(*probe_log_);
    filter_.set_probe_log(probe_log_.get());
    for (size_t index = 0; index < 203; ++index) segments_.push_back(generator_.draw_syn(index % 10 != 9));
    // A tag is computed at its first use, until which every SYN may be known.
    for (int count = 0; count < 2; ++count) process_segments();
  }

  // Checks each reply against the scalar code's, and that every other packet is unchanged. A blocked SYN is
  // dropped unread, so it may have been overwritten.
  void process_segments() {
    constexpr uint8_t kSegmentData[8] = {};
    std::vector<std::array<uint8_t, kPacketReadSize>> bytes(segments_.size());
    std::vector<PacketView> packets;
    for (size_t index = 0; index < segments_.size(); ++index)
      packets.push_back(
          {bytes[index].data(), write_segment(segments_[index], kSegmentData, bytes[index].data())});
    const auto original_bytes = bytes;
    const auto expected = std::make_unique<BatchResult>();
    Responder(kServices, InstructionSet::kScalar).process_batch(packets, keys_, kMaxBatchSize, *expected);

    filter_.update_load(kSecondNs, {});
    const BatchResult& result = filter_.process_batch(packets, keys_);
    counts_.clear();
    in_place_count_ = 0;
    for (uint32_t index = 0; index < packets.size(); ++index) {
      ++counts_[result.outcomes[index]];
      if (result.outcomes[index] == Outcome::kBlockedSource) continue;
      const bool is_answered = result.outcomes[index] == Outcome::kSynAnswered;
      const bool is_in_place = is_answered && (result.reply_sizes[index] & kInPlaceFlag) != 0;
      in_place_count_ += is_in_place ? 1 : 0;
      ASSERT_EQ(bytes[index] != original_bytes[index], is_in_place) << index;
      if (!is_answered) continue;
      const PacketView reply = expected->get_reply(index);
      ASSERT_EQ(result.reply_sizes[index] & ~kInPlaceFlag, reply.size) << index;
      ASSERT_TRUE(std::equal(reply.data, reply.data + reply.size,
                             is_in_place ? bytes[index].data() : result.replies[index]))
          << index;
    }
  }

  SynGenerator generator_{1};
  LiveKeys keys_ = generator_.draw_keys(3);
  Published<Limits> limits_;
  std::unique_ptr<ProbeLog> probe_log_ = std::make_unique<ProbeLog>();
  std::shared_ptr<FilterState> state_ = make_filter_state();
  Filter filter_{kServices, state_, GetParam()};
  std::vector<Segment> segments_;
  std::map<Outcome, uint32_t> counts_;  // of the last batch
  uint32_t in_place_count_ = 0;
};

TEST_P(InPlaceRepliesTest, KeepsKnownSynsProbesAndSegments) {
  state_->insert_known_syn(
      KnownSyns::hash_syn(state_->shares.hash, segments_[3].flow, segments_[3].sequence));
  segments_[20] = make_probe(segments_[20].flow, kSyn, ProbeKind::kServerPath, 1);
  segments_[40].flags = kAck;
  process_segments();
  EXPECT_EQ(counts_[Outcome::kStandby], 2);
  EXPECT_EQ(counts_[Outcome::kSegment], 1);
  EXPECT_EQ(in_place_count_ > segments_.size() / 2, GetParam() != InstructionSet::kScalar);
}

TEST_P(InPlaceRepliesTest, KeepsTheSynsThatStandbyPasses) {
  FilterPolicy{.standby_rate = 1'000'000}.apply_limits(*state_);
  process_segments();
  EXPECT_EQ(counts_[Outcome::kStandby], segments_.size());
}

TEST_P(InPlaceRepliesTest, KeepsTheSynsBeyondACap) {
  FilterPolicy{.max_reply_rate = 100}.apply_limits(*state_);
  for (int count = 0; count < 10; ++count) process_segments();
  EXPECT_GT(counts_[Outcome::kShed], segments_.size() / 2);
}

TEST_P(InPlaceRepliesTest, RefusesABlockedSourceAndKeepsItsSegmentsAndProbes) {
  const Prefix prefix{segments_[5].flow.source, 128};
  segments_[6].flow.source = segments_[7].flow.source = prefix.address;
  segments_[6].flags = kAck;
  segments_[7] = make_probe(segments_[7].flow, kSyn, ProbeKind::kServerPath, 1);
  limits_.store_value({.blocked_sources = std::make_shared<const PrefixSet>(std::span(&prefix, 1))});
  process_segments();
  EXPECT_EQ(counts_[Outcome::kBlockedSource], 1);
  EXPECT_EQ(counts_[Outcome::kSegment], 1);
  EXPECT_EQ(counts_[Outcome::kStandby], 1);
  EXPECT_EQ(counts_[Outcome::kSynAnswered], segments_.size() - 3);
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, InPlaceRepliesTest,
                         testing::ValuesIn(get_supported_instruction_sets()),
                         [](const auto& parameter) { return std::string(get_name(parameter.param)); });

}  // namespace
}  // namespace syntick::test
