// Decides whether a server is in the path of one service address. Has no clock or socket.
#pragma once

#include <cstdint>
#include <string_view>

namespace syntick::server {

// With peers, a withdrawal costs nothing. Without, it may move other servers' sessions, so it waits for a
// restart of the application.
inline constexpr int64_t kListenerTimeoutWithPeersMs = 2000;
inline constexpr int64_t kListenerTimeoutMs = 15'000;

struct RouteObservations {
  bool is_announced = false;
  bool is_draining = false;
  bool has_peers = false;
  bool has_listener = false;
  int64_t listener_absence_ms = 0;
  bool is_prepared = false;  // it has the keyring and the directory, or has waited long enough for them
};

enum class RouteAction : uint8_t {
  kKeep,
  kAnnounce,
  kAnnounceWithSessions,  // their packets are already arriving by another route, which may soon go
  kWithdraw,
  kWithdrawWithoutSessions,
};

struct RouteDecision {
  RouteAction action;
  std::string_view reason{};
};

// Syntick's own health never withdraws a server: an unready one still serves as stock Linux does.
constexpr RouteDecision decide_route(const RouteObservations& observations) {
  const bool has_peers = observations.has_peers;
  const RouteAction withdrawal = !observations.is_announced ? RouteAction::kKeep
                                 : has_peers                ? RouteAction::kWithdraw
                                                            : RouteAction::kWithdrawWithoutSessions;
  if (observations.is_draining) return {withdrawal, "the server is draining"};
  if (!observations.has_listener) {
    if (observations.listener_absence_ms < (has_peers ? kListenerTimeoutWithPeersMs : kListenerTimeoutMs))
      return {RouteAction::kKeep};
    return {withdrawal, "no service at this address has a listener"};
  }
  if (observations.is_announced) return {RouteAction::kKeep};
  if (observations.is_prepared) return {RouteAction::kAnnounce, "the application is listening"};
  return {RouteAction::kAnnounceWithSessions, "the application has sessions"};
}

}  // namespace syntick::server
