// Which repeated SYNs a filter passes, on either transport.
#pragma once

#include <gtest/gtest.h>

#include "responder/filter_state.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {

// `process_segment` returns the Outcome of the filter that has `state` and issues with `key`.
void check_known_syns(SynGenerator& generator, const SlotKey& key, FilterState& state, auto process_segment) {
  for (const bool is_ipv4 : {true, false}) {
    const Segment passed_syn = generator.draw_syn(is_ipv4);
    state.standby.set_hold(kSecondNs);
    state.standby.rate.store(1000);
    ASSERT_EQ(process_segment(passed_syn), Outcome::kStandby);
    state.standby.rate.store(0);

    const Segment completed_syn = generator.draw_syn(is_ipv4);
    for (int repeat = 0; repeat < 2; ++repeat)
      ASSERT_EQ(process_segment(completed_syn), Outcome::kSynAnswered);
    ASSERT_EQ(process_segment(complete_handshake(key, completed_syn)), Outcome::kSegment);

    for (const Segment& syn : {passed_syn, completed_syn}) {
      Segment new_syn = syn;
      ++new_syn.sequence;
      EXPECT_EQ(process_segment(new_syn), Outcome::kSynAnswered);
      for (uint32_t repeat = 0; repeat < KnownSyns::kMaxRepeatCount; ++repeat)
        ASSERT_EQ(process_segment(syn), Outcome::kStandby);
      EXPECT_EQ(process_segment(syn), Outcome::kSynAnswered);
    }
  }
}

}  // namespace syntick::test
