#include "directory/local_sessions.hpp"

#include <algorithm>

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
  listing_start_ms_ = start_ms;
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

void LocalSessions::renew_claim(const Flow& flow, int64_t time_ms) {
  const auto position = sessions_.find(flow);
  const Claim& claim = changes_.emplace_back(Claim{flow, position == sessions_.end(), time_ms});
  if (claim.is_closed) {
    closed_sessions_.push_back(claim);
  } else {
    position->second.open_time_ms = time_ms;
  }
}

std::optional<int64_t> LocalSessions::find_open_time_ms(const Flow& flow) const {
  if (const auto open = sessions_.find(flow); open != sessions_.end())
    return int64_t{open->second.open_time_ms};
  const auto closed =
      std::ranges::find(closed_sessions_.rbegin(), closed_sessions_.rend(), flow, &Claim::flow);
  if (closed == closed_sessions_.rend()) return std::nullopt;
  return closed->open_time_ms;
}

bool LocalSessions::is_listed(const Flow& flow, int64_t min_start_ms) const {
  const auto position = sessions_.find(flow);
  return listing_start_ms_ >= min_start_ms && position != sessions_.end() && position->second.miss_count == 0;
}

std::vector<Claim> LocalSessions::list_claims() const {
  std::vector<Claim> claims;
  claims.reserve(closed_sessions_.size() + sessions_.size());
  claims.assign(closed_sessions_.begin(), closed_sessions_.end());
  for (const auto& [flow, session] : sessions_) claims.push_back({flow, false, session.open_time_ms});
  return claims;
}

}  // namespace syntick::directory
