#include <gtest/gtest.h>

#include <vector>

#include "directory/local_sessions.hpp"
#include "directory/session_table.hpp"

namespace syntick::directory {
namespace {

TEST(CrossedClaims, BothServersNameTheNewerWithinOneSecond) {
  struct Server {
    std::vector<Bucket> buckets = std::vector<Bucket>(kBucketsPerPage);
    SessionTable table{buckets, {1, 2}};
    LocalSessions sessions{{1, 2}};
  };
  for (const uint32_t marker : {Address::kIpv4Marker, uint32_t{1}}) {
    const Flow flow{{{0, 0, marker, 1}}, {{0, 0, marker, 2}}, 20'000, 443};
    Server servers[2];
    servers[0].sessions.record_opening(flow, 5100);
    servers[1].sessions.record_opening(flow, 5150);
    for (int round = 0; round < 3; ++round) {
      const std::vector<Claim> changes[] = {servers[0].sessions.take_changes(),
                                            servers[1].sessions.take_changes()};
      EXPECT_EQ(changes[0].size() + changes[1].size(), 2U - round);
      for (const int index : {0, 1}) {
        Server& server = servers[index];
        server.table.store_claims(kSelf, changes[index], 5200);
        server.table.store_claims(kFirstPeer, changes[1 - index], 5200);
        for (const Claim& claim : server.table.take_ties()) server.sessions.settle_tie(claim);
      }
    }
    EXPECT_EQ(servers[0].table.find_owner(flow), kFirstPeer);
    EXPECT_EQ(servers[1].table.find_owner(flow), kSelf);
  }
}

}  // namespace
}  // namespace syntick::directory
