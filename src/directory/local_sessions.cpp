#include "directory/local_sessions.hpp"

namespace syntick::directory {
namespace {

// A listing can miss a socket whose hash chain changes meanwhile.
constexpr uint8_t kClosingMissCount = 2;

}  // namespace

void LocalSessions::record_opening(const Flow& flow, int64_t time_ms) {
  const auto [position, is_new] = sessions_.try_emplace(flow);
  // A client's ACK and its first request both complete the handshake.
  if (!is_new && time_ms - position->second.open_time_ms < 100) return;
  position->second = {time_ms, 0};
  changes_.push_back({flow, false, time_ms});
}

void LocalSessions::apply_listing(std::span<const Claim> connections, int64_t start_ms,
                                  int64_t retention_ms) {
  for (auto& [flow, session] : sessions_) session.miss_count += session.open_time_ms < start_ms;
  for (const Claim& connection : connections) {
    const auto [position, is_new] =
        sessions_.try_emplace(connection.flow, Session{connection.open_time_ms, 0});
    if (is_new) changes_.push_back(connection);
    position->second.miss_count = 0;
  }
  absl::erase_if(sessions_, [&](const auto& item) {
    const auto& [flow, session] = item;
    if (session.miss_count < kClosingMissCount) return false;
    closed_sessions_.push_back(changes_.emplace_back(Claim{flow, true, session.open_time_ms}));
    return true;
  });
  std::erase_if(closed_sessions_,
                [&](const Claim& claim) { return start_ms - claim.open_time_ms > retention_ms; });
}

void LocalSessions::settle_tie(const Claim& peer_claim) {
  // A converted time is late, if anything. With this margin for rounding, two servers never both repeat.
  constexpr int64_t kMinLeadMs = 1;
  const auto position = sessions_.find(peer_claim.flow);
  if (position != sessions_.end() && position->second.open_time_ms - peer_claim.open_time_ms > kMinLeadMs)
    changes_.push_back({peer_claim.flow, false, position->second.open_time_ms});
}

std::vector<Claim> LocalSessions::list_claims() const {
  std::vector<Claim> claims;
  claims.reserve(closed_sessions_.size() + sessions_.size());
  claims.assign(closed_sessions_.begin(), closed_sessions_.end());
  for (const auto& [flow, session] : sessions_) claims.push_back({flow, false, session.open_time_ms});
  return claims;
}

}  // namespace syntick::directory
