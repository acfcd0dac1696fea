#include "server/routing/route_rules.hpp"

#include <gtest/gtest.h>

namespace syntick::server {
namespace {

TEST(RouteRules, DecidesEachSituation) {
  using enum RouteAction;
  const struct {
    const char* name;
    RouteObservations observations;
    RouteAction expected;
  } rows[] = {
      {"booted", {}, kKeep},
      {"prepared without a listener", {.is_prepared = true}, kKeep},
      {"listening before the keyring", {.has_listener = true}, kAnnounceWithSessions},
      {"listening", {.has_listener = true, .is_prepared = true}, kAnnounce},
      {"restarted in the path", {.is_announced = true, .has_listener = true}, kKeep},
      {"application restarts", {.is_announced = true, .listener_absence_ms = kListenerTimeoutMs - 1}, kKeep},
      {"application gone",
       {.is_announced = true, .listener_absence_ms = kListenerTimeoutMs},
       kWithdrawWithoutSessions},
      {"application restarts, with peers",
       {.is_announced = true,
        .has_peers = true,
        .has_routed_peer = true,
        .listener_absence_ms = kListenerTimeoutWithPeersMs - 1},
       kKeep},
      {"application gone, with peers",
       {.is_announced = true,
        .has_peers = true,
        .has_routed_peer = true,
        .listener_absence_ms = kListenerTimeoutWithPeersMs},
       kWithdraw},
      {"draining",
       {.is_announced = true, .is_draining = true, .has_listener = true},
       kWithdrawWithoutSessions},
      {"draining, with peers",
       {.is_announced = true,
        .is_draining = true,
        .has_peers = true,
        .has_routed_peer = true,
        .has_listener = true},
       kWithdraw},
      {"wrong clock",
       {.is_announced = true, .has_peers = true, .has_listener = true, .has_wrong_clock = true},
       kWithdraw},
      {"booted with a wrong clock",
       {.has_peers = true, .has_listener = true, .is_prepared = true, .has_wrong_clock = true},
       kKeep},
      {"no keyring",
       {.is_announced = true, .has_peers = true, .has_listener = true, .lacks_keyring = true},
       kWithdrawWithoutSessions},
      {"booted without a keyring",
       {.has_peers = true, .has_listener = true, .is_prepared = true, .lacks_keyring = true},
       kAnnounceWithSessions},
      {"draining, as the last server in the path",
       {.is_announced = true, .is_draining = true, .has_peers = true, .has_listener = true},
       kWithdrawWithoutSessions},
      {"withdrawn, with a peer in the path",
       {.is_draining = true, .has_peers = true, .has_routed_peer = true},
       kKeep},
      {"withdrawn, as all peers are", {.is_draining = true, .has_peers = true}, kAnnounceWithSessions},
      {"drained", {.is_draining = true, .has_listener = true, .is_prepared = true}, kKeep},
  };
  for (const auto& row : rows) EXPECT_EQ(decide_route(row.observations).action, row.expected) << row.name;
}

}  // namespace
}  // namespace syntick::server
