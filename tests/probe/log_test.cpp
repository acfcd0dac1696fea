#include <gtest/gtest.h>

#include <random>

#include <nlohmann/json.hpp>

#include "node/probe_reporter.hpp"
#include "support/keyrings.hpp"

namespace syntick::test {
namespace {

using Header = std::array<uint8_t, kProbeStampOffset + 4>;

class ProbeLogTest : public testing::Test {
 protected:
  ProbeLogTest() { set_time(0); }

  void set_time(int64_t time_s) {
    reporter_.update_log(keys_,
                         make_state(make_keyring()).get_report(read_clock(kSlotStartMs + 1000 * time_s)));
  }

  Header make_header(uint8_t flags, ProbeKind kind, uint32_t nonce, int64_t time_s = 0) const {
    const uint32_t stamp = make_probe_stamp(kSlotStartMs + 1000 * time_s, nonce);
    const uint32_t sequence = make_probe_sequence(probe_key_, stamp, kind);
    Header header{};
    store_be32(&header[4], sequence + (flags == kSyn ? 0 : 1));
    store_be32(&header[12], uint32_t{flags} << 16 | kProbeWindow);
    store_be16(&header[kProbeStampOffset - 2], kOptionTimestamps << 8 | 10);
    store_be32(&header[kProbeStampOffset],
               stamp + (flags == kSyn ? 0 : make_completion_offset(probe_key_, sequence)));
    return header;
  }

  ProbeAction record_header(const Header& header, ProbeRole role = ProbeRole::kFilter, uint32_t source = 1) {
    return log_->record_segment(role, source, header.data());
  }

  size_t count_answered_syns(uint32_t syn_count, int64_t time_s) {
    size_t answered_count = 0;
    for (uint32_t nonce = 0; nonce < syn_count; ++nonce) {
      if (record_header(make_header(kSyn, ProbeKind::kPath, nonce, time_s)) == ProbeAction::kAnswer)
        ++answered_count;
    }
    return answered_count;
  }

  std::vector<StatusKey> keys_ = derive_status_keys(make_keyring());
  SipKey probe_key_ = derive_probe_key(keys_[0]);
  std::unique_ptr<ProbeLog> log_ = std::make_unique<ProbeLog>();
  ProbeReporter reporter_{*log_};
};

TEST_F(ProbeLogTest, ActionFollowsTheKindAndTheRole) {
  using enum ProbeAction;
  // The kind; its SYN at a filter, its SYN at a server, and its completion at a server.
  const std::tuple<ProbeKind, ProbeAction, ProbeAction, ProbeAction> rows[] = {
      {ProbeKind::kPath, kAnswer, kAnswer, kDrop},
      {ProbeKind::kServerPath, kPass, kAnswer, kDrop},
      {ProbeKind::kConnection, kAnswer, kAnswer, kNone},
      {ProbeKind::kControl, kPass, kNone, kNone}};
  for (const auto& [kind, filter_action, server_action, completion_action] : rows) {
    EXPECT_EQ(record_header(make_header(kSyn, kind, 1)), filter_action);
    EXPECT_EQ(record_header(make_header(kAck, kind, 1)), kNone);
    EXPECT_EQ(record_header(make_header(kSyn, kind, 2), ProbeRole::kServer), server_action);
    EXPECT_EQ(record_header(make_header(kAck, kind, 2), ProbeRole::kServer), completion_action);
  }
  const auto report = nlohmann::json(reporter_.read_report(5)).get<ProbeReport>();
  ASSERT_EQ(report.records.size(), 11U);
  EXPECT_EQ(report.records[0].get_id(),
            ProbeRecord::make_id(make_probe_stamp(kSlotStartMs, 1), ProbeKind::kServerPath));
  EXPECT_TRUE(report.records[0].is_completion());
  EXPECT_EQ(report.records[0].get_source_hash(), ProbeRecord::hash_source(1, 0));
}

TEST_F(ProbeLogTest, AnAlteredProbeIsAnOrdinaryPacket) {
  for (const uint32_t offset : {4U, kProbeStampOffset}) {
    // The lowest bit of the sequence number is the completion's offset.
    for (int bit = offset == 4 ? 1 : 0; bit < 32; ++bit) {
      Header header = make_header(kSyn, ProbeKind::kPath, 1);
      store_be32(&header[offset], load_be32(&header[offset]) ^ 1U << bit);
      EXPECT_EQ(record_header(header), ProbeAction::kNone) << offset << " " << bit;
    }
  }
  Header forged_completion = make_header(kSyn, ProbeKind::kPath, 1);
  forged_completion[13] = kAck;
  EXPECT_EQ(record_header(forged_completion, ProbeRole::kServer), ProbeAction::kNone);
  EXPECT_TRUE(reporter_.read_report(0).records.empty());
}

TEST_F(ProbeLogTest, APurgedOrAbsentKeyAuthenticatesNothing) {
  keys_.clear();
  set_time(0);
  EXPECT_EQ(count_answered_syns(10, 0), 0U);
  probe_key_ = {};
  EXPECT_EQ(count_answered_syns(10, 0), 0U);
}

TEST_F(ProbeLogTest, NoReplayIsPreferredOrRecordedHoweverManyProbesThereWere) {
  for (int64_t time_s = 0; time_s < 40; ++time_s) {
    set_time(time_s);
    EXPECT_EQ(count_answered_syns(2000, time_s), 2000U);
  }
  const uint64_t end_index = reporter_.read_report({}).first_index;
  for (int64_t time_s = 0; time_s < 40; ++time_s) EXPECT_EQ(count_answered_syns(2000, time_s), 0U);
  EXPECT_EQ(record_header(make_header(kSyn, ProbeKind::kPath, 0, 39), ProbeRole::kFilter, 2),
            ProbeAction::kDrop);
  EXPECT_TRUE(reporter_.read_report(end_index).records.empty());
}

TEST_F(ProbeLogTest, ProbesAreRecognizedAfterTheClockStepsBack) {
  set_time(300);
  count_answered_syns(100'000, 300);
  set_time(0);
  EXPECT_EQ(count_answered_syns(1000, 0), 1000U);
}

TEST_F(ProbeLogTest, AReportShowsThatTheRingHasOverflowed) {
  count_answered_syns(ProbeLog::kRecordCount + 7, 0);
  EXPECT_EQ(reporter_.read_report(0).first_index, 7U);
  EXPECT_EQ(reporter_.read_report(0).records.size(), ProbeLog::kRecordCount);
  EXPECT_TRUE(reporter_.read_report(UINT64_MAX).records.empty());
}

}  // namespace
}  // namespace syntick::test
