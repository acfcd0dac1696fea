#include <gtest/gtest.h>

#include "directory/claims.hpp"
#include "directory/local_sessions.hpp"
#include "directory/session_table.hpp"

namespace syntick::directory {
namespace {

constexpr int64_t kRetentionMs = 210'000;
constexpr int64_t kHourMs = 3'600'000;

class TableTest : public testing::Test {
 protected:
  TableTest() { table.set_retention_ms(kRetentionMs); }

  void store_claim(Owner owner, uint32_t index, int64_t age_ms, bool is_closed = false) {
    ASSERT_TRUE(table.store_claims(owner, make_claims(index, 1, now_ms - age_ms, is_closed)));
  }
  void advance_clock(int64_t duration_ms) {
    now_ms += duration_ms;
    table.sweep_part(1);
  }
  Owner find_owner(uint32_t index) const { return table.find_owner(make_flow(index)); }

  int64_t now_ms = 5000;  // shortly after a boot, so that a peer's older claims have negative times
  std::vector<Bucket> buckets = std::vector<Bucket>(1 << 12);
  SessionTable table{buckets, kHashKey, [this] { return now_ms; }};
};

TEST_F(TableTest, FindsEveryClaimAtTheDocumentedLoadAndNoOtherFlow) {
  constexpr uint32_t kCount = 20'000;  // 80,000 for each MiB
  for (uint32_t round = 0; round < 20; ++round) {
    for (uint32_t start = 0; start < kCount; start += 100) {
      if (round != 0) table.store_claims(2, make_claims((round - 1) * kCount + start, 100, -kHourMs, true));
      ASSERT_TRUE(table.store_claims(2, make_claims(round * kCount + start, 100, -kHourMs)));
    }
  }
  EXPECT_EQ(table.get_entry_count(2), kCount);
  for (uint32_t index = 0; index < 21 * kCount; ++index)
    ASSERT_EQ(find_owner(index), index / kCount == 19 ? 2 : kNoOwner);
}

TEST_F(TableTest, ReportsAnOverflowAndKeepsItsEntries) {
  ASSERT_TRUE(table.store_claims(2, make_claims(0, 1000, now_ms)));
  EXPECT_FALSE(table.store_claims(3, make_claims(1000, 40'000, now_ms)));
  for (uint32_t index = 0; index < 1000; ++index) ASSERT_EQ(find_owner(index), 2);
}

TEST_F(TableTest, TheNewestClaimWinsInEitherOrder) {
  store_claim(2, 0, 60'000);
  store_claim(3, 0, 1000);
  store_claim(3, 1, 1000);
  store_claim(2, 1, 60'000);
  for (const uint32_t index : {0, 1}) {
    EXPECT_EQ(find_owner(index), 3);
    store_claim(2, index, kHourMs, true);
    EXPECT_EQ(find_owner(index), 3);
  }
  EXPECT_EQ(table.get_entry_count(2), 0);
}

TEST_F(TableTest, TheHigherServerIdWinsWithinARankInEitherOrder) {
  table.set_server_id(2, 9);
  table.set_server_id(3, 8);
  for (const uint32_t index : {0, 3}) {
    store_claim(index == 0 ? 2 : 3, index, 0);
    store_claim(index == 0 ? 3 : 2, index, 0);
    EXPECT_EQ(find_owner(index), 2);
  }
}

TEST_F(TableTest, AnOldClaimNeverLooksNew) {
  table.store_claims(2, make_claims(0, 200, now_ms));
  for (uint32_t hour = 1; hour < 200; ++hour) {
    advance_clock(kHourMs);
    store_claim(3, hour, 24 * kHourMs + 1000);
    ASSERT_EQ(find_owner(hour), hour <= 24 ? 2 : 3) << hour;
  }
}

TEST_F(TableTest, AClosedSessionOutlivesItsCookie) {
  store_claim(2, 0, 0);
  store_claim(2, 1, 0);
  store_claim(2, 0, 0, true);
  advance_clock(kRetentionMs);
  EXPECT_EQ(find_owner(0), 2);
  advance_clock(2000);
  EXPECT_EQ(find_owner(0), kNoOwner);
  EXPECT_EQ(find_owner(1), 2);
  store_claim(2, 1, kRetentionMs + 2000, true);
  EXPECT_EQ(find_owner(1), kNoOwner);
}

TEST_F(TableTest, OnlyAFinishedSnapshotReleasesTheSessionsThatItLacks) {
  store_claim(2, 0, kHourMs);
  store_claim(2, 1, kHourMs);
  store_claim(2, 2, 0);
  store_claim(3, 3, kHourMs);
  for (const uint32_t listed_index : {1, 0}) {  // the first snapshot breaks off
    table.request_snapshot(2);
    EXPECT_TRUE(table.has_pending_request(2));
    table.apply_requests();
    store_claim(2, listed_index, kHourMs);
    EXPECT_EQ(table.get_entry_count(2), 3);
  }
  table.finish_snapshot(2);
  table.apply_requests();
  EXPECT_EQ((std::vector{find_owner(0), find_owner(1), find_owner(2), find_owner(3)}),
            (std::vector<Owner>{2, kNoOwner, 2, 3}));
  advance_clock(kRetentionMs + 2000);
  EXPECT_EQ(find_owner(2), kNoOwner);
}

TEST_F(TableTest, ANewProcessCountsAndRemovesInheritedEntries) {
  table.store_claims(2, make_claims(0, 100, now_ms));
  table.store_claims(3, make_claims(100, 50, now_ms));
  SessionTable successor(buckets, kHashKey, [this] { return now_ms; });
  EXPECT_EQ(successor.get_entry_count(2), 100);
  successor.request_removal(2);
  successor.apply_requests();
  EXPECT_EQ(find_owner(0), kNoOwner);
  EXPECT_EQ(find_owner(100), 3);
}

class LocalSessionsTest : public TableTest {
 protected:
  LocalSessions sessions{table, kHashKey};
};

TEST_F(LocalSessionsTest, ClosesAfterTwoListingsAndForgetsAfterTheRetention) {
  sessions.record_opening(make_flow(0), 1000);
  sessions.record_opening(make_flow(0), 1001);
  EXPECT_EQ(sessions.take_changes(), make_claims(0, 1, 1000));
  sessions.apply_listing({}, 999, kRetentionMs);  // it began too early to count
  sessions.apply_listing({}, 2000, kRetentionMs);
  EXPECT_TRUE(sessions.take_changes().empty());
  sessions.apply_listing({}, 3000, kRetentionMs);
  sessions.apply_listing({}, 4000, kRetentionMs);
  EXPECT_EQ(sessions.take_changes(), make_claims(0, 1, 1001, true));
  EXPECT_EQ(sessions.list_claims(), make_claims(0, 1, 1001, true));
  sessions.apply_listing({}, 2000 + kRetentionMs, kRetentionMs);
  EXPECT_TRUE(sessions.list_claims().empty());
}

TEST_F(LocalSessionsTest, AListingAddsAnUnknownConnectionAndReopensAClosedOne) {
  sessions.apply_listing(make_claims(0, 1, 500), 1000, kRetentionMs);
  sessions.apply_listing({}, 2000, kRetentionMs);
  sessions.apply_listing(make_claims(0, 1, 3000), 3000, kRetentionMs);
  EXPECT_EQ(sessions.take_changes(), make_claims(0, 1, 500));
  sessions.apply_listing({}, 4000, kRetentionMs);
  sessions.apply_listing({}, 5000, kRetentionMs);
  EXPECT_EQ(sessions.take_changes(), make_claims(0, 1, 500, true));
  sessions.apply_listing(make_claims(0, 1, 6000), 6000, kRetentionMs);
  EXPECT_EQ(sessions.take_changes(), make_claims(0, 1, 6000));
  EXPECT_FALSE(sessions.list_claims().back().is_closed);
}

}  // namespace
}  // namespace syntick::directory
