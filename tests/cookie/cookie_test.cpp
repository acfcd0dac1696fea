// Seeded properties of the cookie.
#include <gtest/gtest.h>

#include <algorithm>

#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

constexpr int kSampleCount = 100'000;

TEST(Profile, TablesAgreeWithTheListForEveryInput) {
  for (uint32_t mss = kMinMssIpv4; mss <= kMaxFleetMss; ++mss) {
    for (uint32_t scale = 0; scale < 256; ++scale) {
      for (const uint32_t sack : {0U, 1U}) {
        const uint32_t index = ProfileTable::get_index(mss, scale, sack);
        ASSERT_EQ(kExactProfiles.values[index], find_exact_profile(mss, scale, sack != 0));
        if (scale >= kNoWindowScale) continue;
        ASSERT_EQ(kScaledProfiles.values[index] % kProfileCount, find_scaled_profile(mss, scale, sack != 0));
      }
    }
  }
}

TEST(Cookie, RecoversOptionsExactlyOrSafely) {
  SynGenerator generator(1);
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const auto fleet_mss =
        static_cast<uint16_t>(kMinFleetMss + generator.draw_below(kMaxFleetMss - kMinFleetMss + 1));
    const LiveKeys keys = generator.draw_keys(kMaxLiveKeys, {fleet_mss, 16384, 7});
    const uint32_t key_index = generator.draw_below(kMaxLiveKeys);
    const bool is_ipv4 = generator.draw_flag();
    const Segment syn = generator.draw_syn(is_ipv4);
    Segment syn_ack;
    ASSERT_TRUE(make_syn_ack(keys.keys[key_index], syn, syn_ack));
    Handshake handshake{};
    ASSERT_TRUE(validate_completion(keys, make_completion(syn_ack), handshake));

    const uint32_t exact_mss = std::min<uint32_t>(get_offer(syn).mss, syn_ack.options.mss);
    ASSERT_EQ(handshake.live_key_index, key_index);
    ASSERT_LE(handshake.client_mss, exact_mss);
    const uint32_t max_mss = handshake.profile_index == kAnyScaleProfile ? kAnyScaleMaxMss : kMaxFleetMss;
    ASSERT_GE(handshake.client_mss,
              syn.options.has_timestamps ? std::min(exact_mss, max_mss) / 2 * 2 : get_min_mss(is_ipv4));
    const uint32_t offered_scale = std::min<uint32_t>(get_offer(syn).window_scale, kNoWindowScale);
    ASSERT_EQ(syn_ack.options.has_window_scale, handshake.client_window_scale != kNoWindowScale);
    ASSERT_LE(syn_ack.options.has_window_scale, syn.options.has_window_scale);
    if (syn.options.has_timestamps || syn_ack.options.has_window_scale) {
      ASSERT_LE(offered_scale - handshake.client_window_scale, syn.options.has_timestamps ? 0U : 2U);
    }
    const bool declines_sack = get_offer(syn).mss == kMinMssIpv4 && !syn.options.has_timestamps;
    ASSERT_EQ(handshake.sack_permitted, syn.options.sack_permitted && !declines_sack);
    ASSERT_EQ(syn_ack.options.sack_permitted, handshake.sack_permitted);
    ASSERT_EQ(handshake.has_timestamps, syn.options.has_timestamps);
    ASSERT_EQ(handshake.has_ecn, (syn_ack.flags & kEce) != 0);
    ASSERT_EQ(handshake.has_ecn, syn.options.has_timestamps && (syn.flags & (kEce | kCwr)) == (kEce | kCwr));
  }
}

TEST(Cookie, IsBoundToEveryBitOfTheTupleAndSequenceNumber) {
  SynGenerator generator(2);
  const LiveKeys keys = generator.draw_keys(kMaxLiveKeys);
  for (int sample = 0; sample < 100; ++sample) {
    const Segment completion = complete_handshake(keys.keys[0], generator.draw_syn(sample % 2 == 0));
    Handshake handshake{};
    for (size_t bit = 0; bit < 8 * sizeof(Flow); ++bit) {
      Segment altered = completion;
      reinterpret_cast<uint8_t*>(&altered.flow)[bit / 8] ^= 1U << bit % 8;
      const bool is_unused_ipv4_prefix = completion.flow.is_ipv4() && bit < 96;
      ASSERT_EQ(validate_completion(keys, altered, handshake), is_unused_ipv4_prefix) << "bit " << bit;
    }
    for (uint32_t offset = -1; offset != 301; ++offset) {
      Segment shifted = completion;
      shifted.sequence += offset;
      ASSERT_EQ(validate_completion(keys, shifted, handshake), offset == 0) << "offset " << offset;
    }
  }
}

TEST(Cookie, AlteredOptionBitsDecodeToSafeValues) {
  SynGenerator generator(3);
  const LiveKeys keys = generator.draw_keys(1, {1400, 16384, 7});
  for (const bool is_ipv4 : {true, false}) {
    Segment syn = generator.draw_syn(is_ipv4);
    syn.options.has_timestamps = true;
    const Segment completion = complete_handshake(keys.keys[0], syn);
    uint32_t accepted_count = 0;
    for (uint32_t bits = 0; bits < 1U << 17; ++bits) {
      Segment altered = completion;
      altered.acknowledgement = ((completion.acknowledgement - 1) ^ bits << kSequenceTagBits) + 1;
      altered.options.timestamp_echo ^= bits >> 5 << kTimestampTagBits;
      Handshake handshake{};
      if (!validate_completion(keys, altered, handshake)) continue;
      ++accepted_count;
      ASSERT_GE(handshake.client_mss, get_min_mss(is_ipv4));
      ASSERT_LE(handshake.client_mss, is_ipv4 ? 1400 : 1380);
    }
    EXPECT_EQ(accepted_count, kProfileCount << 12);
  }
}

TEST(Cookie, TimestampEchoRefinesOrRefutes) {
  SynGenerator generator(4);
  const LiveKeys keys = generator.draw_keys(1);
  Segment syn = generator.draw_syn(true);
  syn.flags = kSyn | kEce | kCwr;
  syn.options = {1, 0, 1410, 7, true, true, true, true};
  Segment completion = complete_handshake(keys.keys[0], syn);
  Handshake handshake{};
  ASSERT_TRUE(validate_completion(keys, completion, handshake));
  EXPECT_EQ(handshake.client_mss, 1410);
  EXPECT_TRUE(handshake.has_ecn);

  completion.options.timestamp_echo ^= 1;
  EXPECT_FALSE(validate_completion(keys, completion, handshake));

  completion.options.timestamp_echo = 0;
  ASSERT_TRUE(validate_completion(keys, completion, handshake));
  EXPECT_EQ(handshake.client_mss, 1360);
  EXPECT_FALSE(handshake.has_ecn);
}

TEST(Cookie, ZeroStrippedOrShiftedEchoNeverOverstatesScaleOrSack) {
  SynGenerator generator(6);
  const LiveKeys keys = generator.draw_keys(1);
  for (int sample = 0; sample < 5000; ++sample) {
    Segment syn = generator.draw_syn(generator.draw_flag());
    syn.options.has_timestamps = syn.options.has_window_scale = true;
    syn.options.window_scale = static_cast<uint8_t>(sample % kNoWindowScale);
    const Segment genuine = complete_handshake(keys.keys[0], syn);
    Handshake handshake{};
    for (const bool is_stripped : {false, true}) {
      Segment completion = genuine;
      completion.options.has_timestamps = !is_stripped;
      completion.options.timestamp_echo = 0;
      ASSERT_TRUE(validate_completion(keys, completion, handshake));
      ASSERT_LE(handshake.client_window_scale, syn.options.window_scale);
      ASSERT_LE(handshake.sack_permitted, syn.options.sack_permitted);
    }
    for (uint32_t bit = 0; bit < kTimestampTagBits; ++bit) {
      for (const uint32_t shift : {1U << bit, -(1U << bit), 1 + generator.draw_below(30'000)}) {
        Segment completion = genuine;
        completion.options.timestamp_echo += shift;
        if (!validate_completion(keys, completion, handshake)) continue;
        const uint32_t changed_bits = completion.options.timestamp_echo ^ genuine.options.timestamp_echo;
        ASSERT_EQ(changed_bits & ~(kSynTimestampMask | kSynTimestampFlag), 0U) << "shift " << shift;
        ASSERT_EQ(handshake.client_window_scale, syn.options.window_scale);
        ASSERT_EQ(handshake.sack_permitted, syn.options.sack_permitted);
      }
    }
  }
}

TEST(Cookie, RefusesAnMssBelowTheMinimum) {
  SynGenerator generator(5);
  const LiveKeys keys = generator.draw_keys(1);
  for (const auto& [is_ipv4, minimum] : {std::pair<bool, uint16_t>{true, 536}, {false, 1220}}) {
    Segment syn = generator.draw_syn(is_ipv4);
    Segment syn_ack;
    syn.options.has_mss = true;
    syn.options.mss = minimum;
    EXPECT_TRUE(make_syn_ack(keys.keys[0], syn, syn_ack));
    --syn.options.mss;
    EXPECT_FALSE(make_syn_ack(keys.keys[0], syn, syn_ack));
  }
}

}  // namespace
}  // namespace syntick::test
