#include "screen/server_set.hpp"

#include <gmock/gmock.h>

namespace syntick::test {
namespace {

using directory::ListedPeer;
using directory::PeerState;
using testing::ElementsAre;
using testing::IsEmpty;

const Endpoint kFirst = parse_endpoint("198.18.1.1:9768");
const Endpoint kSecond = parse_endpoint("198.18.2.1:9768");
const Endpoint kThird = parse_endpoint("[2001:db8::3]:9768");

TEST(ServerSetTest, FollowsTheListsOfConfiguredAndCurrentServers) {
  const std::vector<ListedPeer> names_second = {{kSecond, false}};
  const std::vector<ListedPeer> names_third = {{kThird, false}};
  const auto select = [&](PeerState first_state, std::span<const ListedPeer> first_list,
                          PeerState second_state) {
    const KnownServer known[] = {{kFirst, first_state, first_list}, {kSecond, second_state, names_third}};
    return select_servers({&kFirst, 1}, known).endpoints;
  };
  EXPECT_THAT(select(PeerState::kCurrent, names_second, PeerState::kCurrent),
              ElementsAre(kFirst, kSecond, kThird));
  EXPECT_THAT(select(PeerState::kSilent, names_second, PeerState::kStale), ElementsAre(kFirst, kSecond));
  // It may still have sessions after its removal from the lists.
  EXPECT_THAT(select(PeerState::kCurrent, {}, PeerState::kCurrent), ElementsAre(kFirst, kSecond, kThird));
  EXPECT_THAT(select(PeerState::kCurrent, {}, PeerState::kStale), ElementsAre(kFirst));
}

TEST(ServerSetTest, SelectsNoServerWithoutAConfiguredOne) {
  const KnownServer known[] = {{kFirst, PeerState::kCurrent, {}}};
  EXPECT_THAT(select_servers({}, known).endpoints, IsEmpty());
}

TEST(ServerSetTest, AServerExpiresOnlyIfTheFilterAndEveryCurrentServerAgree) {
  const std::vector<ListedPeer> alive = {{kThird, false}};
  const std::vector<ListedPeer> expired = {{kThird, true}};
  const struct {
    std::span<const ListedPeer> first_list;
    std::span<const ListedPeer> second_list;
    PeerState second_state;
    PeerState third_state;
    bool is_expired;
  } cases[] = {
      {expired, expired, PeerState::kCurrent, PeerState::kSilent, true},
      {expired, alive, PeerState::kSilent, PeerState::kSilent, true},
      {expired, alive, PeerState::kCurrent, PeerState::kSilent, false},
      {alive, alive, PeerState::kCurrent, PeerState::kSilent, false},
      {{}, {}, PeerState::kCurrent, PeerState::kSilent, false},
      {{}, expired, PeerState::kStale, PeerState::kSilent, false},
      {expired, expired, PeerState::kCurrent, PeerState::kStale, false},
  };
  for (const auto& row : cases) {
    const KnownServer known[] = {{kFirst, PeerState::kCurrent, row.first_list},
                                 {kSecond, row.second_state, row.second_list},
                                 {kThird, row.third_state, {}}};
    EXPECT_EQ(select_servers(std::vector{kFirst, kSecond, kThird}, known).expired_endpoints,
              std::vector(row.is_expired ? 1 : 0, kThird))
        << &row - cases;
  }
}

}  // namespace
}  // namespace syntick::test
