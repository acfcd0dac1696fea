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
  bool has_routed_peer = false;  // one that stays in the path, and so can forward this server's sessions
  bool has_listener = false;
  int64_t listener_absence_ms = 0;
  bool is_prepared = false;  // it has the keyring and the directory, or has waited long enough for them
  // Both are false unless a peer takes clients.
  bool lacks_keyring = false;
  bool has_wrong_clock = false;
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

// An unready server stays: it serves as stock Linux does, or hands off. One that validates no cookie cannot.
constexpr RouteDecision decide_route(const RouteObservations& observations) {
  const bool has_peers = observations.has_peers;
  if (!observations.is_draining && !observations.has_listener &&
      observations.listener_absence_ms < (has_peers ? kListenerTimeoutWithPeersMs : kListenerTimeoutMs))
    return {RouteAction::kKeep};
  if (observations.is_draining || !observations.has_listener) {
    const std::string_view reason =
        observations.is_draining ? "the server is draining" : "no service at this address has a listener";
    if (observations.is_announced)
      return {observations.has_routed_peer ? RouteAction::kWithdraw : RouteAction::kWithdrawWithoutSessions,
              reason};
    // Servers that leave together each count on the other.
    if (!has_peers || observations.has_routed_peer) return {RouteAction::kKeep};
    return {RouteAction::kAnnounceWithSessions, "no peer has a route by which its sessions could arrive"};
  }
  if (observations.has_wrong_clock)
    return {observations.is_announced ? RouteAction::kWithdraw : RouteAction::kKeep, "the clock is wrong"};
  // Without the keyring, no peer knows its sessions.
  if (observations.lacks_keyring && observations.is_announced)
    return {RouteAction::kWithdrawWithoutSessions, "the server has no keyring"};
  if (observations.is_announced) return {RouteAction::kKeep};
  if (observations.is_prepared && !observations.lacks_keyring)
    return {RouteAction::kAnnounce, "the application is listening"};
  return {RouteAction::kAnnounceWithSessions, "the application has sessions"};
}

}  // namespace syntick::server
