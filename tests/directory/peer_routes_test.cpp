#include "directory/peer_routes.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace syntick::directory {
namespace {

TEST(PeerClocks, OutvoteThisOneOnlyAsAMajorityOnOneSide) {
  const struct {
    std::vector<int64_t> offsets_ms;
    bool expected;
  } rows[] = {{{}, false},      {{9}, false},    {{9, 9}, true},     {{-9, -9}, true},
              {{9, -9}, false}, {{9, 5}, false}, {{9, 9, 0}, false}, {{9, 9, 9, 0}, true}};
  for (const auto& [offsets_ms, expected] : rows) {
    std::map<Owner, Peer> peers;
    for (const int64_t offset_ms : offsets_ms) {
      Peer& peer = peers[kFirstPeer + peers.size()];
      peer.state = PeerState::kCurrent;
      peer.unix_offset_ms = 100 + offset_ms;
    }
    EXPECT_EQ(is_clock_outvoted(peers, 100, 5), expected) << testing::PrintToString(offsets_ms);
    for (auto& [owner, peer] : peers) peer.state = PeerState::kStale;
    EXPECT_FALSE(is_clock_outvoted(peers, 100, 5));
  }
}

}  // namespace
}  // namespace syntick::directory
