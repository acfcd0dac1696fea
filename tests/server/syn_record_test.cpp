#include "server/bpf/firewall/syn_record.hpp"

#include <gtest/gtest.h>

#include <cstdint>
#include <memory>

namespace syntick::server {
namespace {

class SynRecordTest : public testing::Test {
 protected:
  static constexpr int64_t kStartMs = 160'000;

  // Handshakes with any `number` have the same index.
  static uint64_t make_hash(uint64_t number) { return number * 0x01'0001'0000 + 0x1234; }

  void claim_entry(uint64_t number, int64_t elapsed_ms) {
    const int64_t now_ms = kStartMs + elapsed_ms;
    ASSERT_TRUE(SynRecord(*table_, make_hash(number), now_ms).claim_entry(SynVerdict::kPending, now_ms));
  }
  SynVerdict get_verdict(uint64_t number) const {
    return SynRecord(*table_, make_hash(number)).get_verdict();
  }

  const std::unique_ptr<SynVerdictTable> table_ = std::make_unique<SynVerdictTable>();
};

TEST_F(SynRecordTest, KeepsTwoHandshakesWithOneIndexApart) {
  claim_entry(1, 0);
  claim_entry(2, 0);
  const auto packet_hash = static_cast<uint32_t>(make_hash(2));
  EXPECT_TRUE(SynRecord(*table_, packet_hash).record_acceptance(SynRecord::kPacketHashBitCount));
  EXPECT_EQ(get_verdict(1), SynVerdict::kPending);
  EXPECT_EQ(get_verdict(2), SynVerdict::kAccepted);
  EXPECT_EQ(get_verdict(3), SynVerdict::kUnknown);
}

TEST_F(SynRecordTest, EvictsTheHandshakeWithTheOlderClaim) {
  claim_entry(1, 0);
  claim_entry(2, 100);
  claim_entry(1, 200);
  claim_entry(3, 300);
  EXPECT_EQ(get_verdict(1), SynVerdict::kPending);
  EXPECT_EQ(get_verdict(2), SynVerdict::kUnknown);
  EXPECT_EQ(get_verdict(3), SynVerdict::kPending);
}

TEST_F(SynRecordTest, TakesAClaimFromTheNearFutureForANewOne) {
  claim_entry(1, 0);
  EXPECT_EQ(SynRecord(*table_, make_hash(1)).get_age_ms(kStartMs + 160), 160U);
  EXPECT_EQ(SynRecord(*table_, make_hash(1)).get_age_ms(kStartMs - 160), 0U);
  claim_entry(2, -160);
  EXPECT_EQ(get_verdict(1), SynVerdict::kPending);
}

}  // namespace
}  // namespace syntick::server
