#include "screen/server_set.hpp"

#include <gmock/gmock.h>

namespace syntick::test {
namespace {

using directory::PeerState;
using testing::ElementsAre;
using testing::IsEmpty;

const Endpoint kFirst = parse_endpoint("198.18.1.1:9768");
const Endpoint kSecond = parse_endpoint("198.18.2.1:9768");
const Endpoint kThird = parse_endpoint("[2001:db8::3]:9768");

TEST(ServerSetTest, FollowsTheListsOfConfiguredAndCurrentServers) {
  const std::vector<Endpoint> names_second = {kSecond};
  const std::vector<Endpoint> names_third = {kThird};
  const auto select = [&](PeerState first_state, std::span<const Endpoint> first_list,
                          PeerState second_state) {
    const KnownServer known[] = {{kFirst, first_state, first_list}, {kSecond, second_state, names_third}};
    return select_servers({&kFirst, 1}, known);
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
  EXPECT_THAT(select_servers({}, known), IsEmpty());
}

}  // namespace
}  // namespace syntick::test
