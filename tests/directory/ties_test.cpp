#include "directory/ties.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <tuple>
#include <utility>
#include <vector>

namespace syntick::directory {
namespace {

constexpr int kServerCount = 3;

// Servers 0 and 1 open one tuple, in this order, before either has the other's claim.
class Fleet {
 public:
  struct Server {
    std::vector<Bucket> buckets = std::vector<Bucket>(kBucketsPerPage);
    SessionTable table{buckets, {1, 2}};
    LocalSessions sessions{{1, 2}};
    TieBreaker ties;
    bool has_socket = false;
  };

  // Every peer's times arrive `error_ms` late.
  Fleet(const Flow& flow, int64_t error_ms) : flow_(flow), error_ms_(error_ms) {}

  // The servers before `first_index` have no process.
  void exchange_claims(int64_t now_ms, bool is_reversed, int first_index) {
    std::array<std::vector<Claim>, kServerCount> changes;
    for (int index = first_index; index < kServerCount; ++index) {
      servers[index].ties.settle_ties(servers[index].table, servers[index].sessions, now_ms);
      changes[index] = servers[index].sessions.take_changes();
      servers[index].table.store_claims(kSelf, changes[index], now_ms);
      claim_count += changes[index].size();
      for (Claim& claim : changes[index]) claim.open_time_ms += error_ms_;
    }
    for (int index = 0; index < kServerCount; ++index) {
      for (int step = 0; step < kServerCount; ++step) {
        const int sender = is_reversed ? kServerCount - 1 - step : step;
        if (index == sender) continue;
        std::vector<Claim>& unread = unread_claims_[index][sender];
        unread.insert(unread.end(), changes[sender].begin(), changes[sender].end());
        if (index >= first_index)
          servers[index].table.store_claims(kFirstPeer + sender, std::exchange(unread, {}),
                                            now_ms + error_ms_);
      }
    }
  }

  void list_sockets(int index, int64_t now_ms) {
    const std::vector<Claim> sockets(servers[index].has_socket ? 1 : 0, {flow_, false, now_ms});
    servers[index].sessions.apply_listing(sockets, now_ms, INT32_MAX);
  }

  // The server that the table of server `index` names.
  int find_server(int index) const {
    const Owner owner = servers[index].table.find_owner(flow_);
    return owner == kSelf ? index : static_cast<int>(owner - kFirstPeer);
  }

  std::array<Server, kServerCount> servers;
  size_t claim_count = 0;

 private:
  Flow flow_;
  int64_t error_ms_;
  std::vector<Claim> unread_claims_[kServerCount][kServerCount];  // by receiver and sender
};

// The first opening's time; the second's lead; the error; whether each socket stays; the order of the feeds;
// whether the first server's process starts only after 25 s.
using Crossing = std::tuple<int64_t, int64_t, int64_t, bool, bool, bool, bool>;
class CrossedClaims : public testing::TestWithParam<uint32_t> {
 protected:
  static void check_crossing(const Crossing& crossing) {
    SCOPED_TRACE(testing::PrintToString(crossing));
    const auto [time_ms, lead_ms, error_ms, keeps_first, keeps_second, is_reversed, is_late] = crossing;
    const Flow flow{{{0, 0, GetParam(), 1}}, {{0, 0, GetParam(), 2}}, 20'000, 443};
    Fleet fleet(flow, error_ms);
    fleet.servers[0].sessions.record_opening(flow, time_ms);
    fleet.servers[1].sessions.record_opening(flow, time_ms + lead_ms);
    fleet.servers[0].has_socket = keeps_first;
    fleet.servers[1].has_socket = keeps_second;
    for (int64_t tick = 1; tick <= 600; ++tick) {
      const int64_t now_ms = time_ms + lead_ms + 100 * tick;
      const bool is_down = is_late && tick < 250;
      if (tick % 10 == 0 && !is_down) fleet.list_sockets(0, now_ms);
      if (tick % 100 == 0) fleet.list_sockets(1, now_ms);
      fleet.exchange_claims(now_ms, is_reversed, is_down ? 1 : 0);
    }
    EXPECT_LE(fleet.claim_count, 6U);
    const int winner = fleet.find_server(0);
    // No server can order two openings within the error, so an abandoned socket may then win.
    if (keeps_second && (!keeps_first || lead_ms > error_ms + 1)) {
      EXPECT_EQ(winner, 1);
    }
    ASSERT_EQ(fleet.find_server(1), winner);
    ASSERT_EQ(fleet.find_server(2), winner);
  }
};

TEST_P(CrossedClaims, EveryTableNamesTheSameServer) {
  for (const int64_t time_ms : {5000, 5500, 5985, 5998}) {
    for (const int64_t lead_ms : {0, 1, 5, 30, 300, 990}) {
      for (const int64_t error_ms : {0, 3, 20}) {
        for (int bits = 0; bits < 16; ++bits)
          check_crossing(
              {time_ms, lead_ms, error_ms, (bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0, bits >= 8});
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Families, CrossedClaims, testing::Values(Address::kIpv4Marker, uint32_t{1}));

}  // namespace
}  // namespace syntick::directory
