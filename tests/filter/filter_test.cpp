#include "filter/filter.hpp"

#include <gtest/gtest.h>

#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

class FilterTest : public testing::Test {
 protected:
  Outcome process_segment(const Segment& segment) {
    uint8_t bytes[kPacketReadSize] = {};
    const PacketView packet = {bytes, write_segment(segment, nullptr, bytes)};
    return filter_.process_batch({&packet, 1}, keys_).outcomes[0];
  }

  uint64_t count_completions(Validation validation) const {
    return filter_.get_counters().completions[static_cast<size_t>(validation)].get();
  }

  SynGenerator generator_{1};
  LiveKeys keys_ = generator_.draw_keys(3);
  Filter filter_{kServices};
  Segment syn_ = generator_.draw_syn(true);
};

TEST_F(FilterTest, CountsValidationsAndPassesWhateverTheResult) {
  EXPECT_EQ(process_segment(complete_handshake(keys_.keys[2], syn_)), Outcome::kSegment);
  EXPECT_EQ(process_segment(complete_handshake(generator_.draw_keys(1).keys[0], syn_)), Outcome::kSegment);
  EXPECT_EQ(count_completions(Validation::kValid), 1);
  EXPECT_EQ(count_completions(Validation::kInvalid), 1);
}

TEST_F(FilterTest, OverloadShedsSynsAndPassesSegmentsWithoutValidation) {
  filter_.update_load(1, {.overflow_count = 3});
  EXPECT_EQ(process_segment(syn_), Outcome::kShed);
  EXPECT_EQ(process_segment(complete_handshake(keys_.keys[0], syn_)), Outcome::kSegment);
  EXPECT_EQ(count_completions(Validation::kValid), 0);
  EXPECT_EQ(count_completions(Validation::kSkipped), 1);
  EXPECT_EQ(filter_.get_counters().queue_overflows.get(), 3);

  filter_.update_load(2, {});
  EXPECT_EQ(process_segment(syn_), Outcome::kSynAnswered);
}

}  // namespace
}  // namespace syntick::test
