#include "directory/local_sessions.hpp"

namespace syntick::directory {
namespace {

// A listing can miss a socket whose hash chain changes meanwhile.
constexpr uint8_t kClosingMissCount = 2;

}  // namespace

void LocalSessions::record_opening(const Flow& flow, int64_t time_ms) {
  const auto [position, is_new] = sessions_.try_emplace(flow);
  Session& session = position->second;
  // A client's ACK and its first request both complete the handshake.
  if (!is_new && session.miss_count < kClosingMissCount && time_ms - session.open_time_ms < 100) return;
  session = {time_ms, 0};
  changes_.push_back({flow, false, time_ms});
}

void LocalSessions::apply_listing(std::span<const Claim> connections, int64_t start_ms,
                                  int64_t retention_ms) {
  for (auto& [flow, session] : sessions_) {
    if (session.open_time_ms < start_ms && session.miss_count <= kClosingMissCount) ++session.miss_count;
  }
  for (const Claim& connection : connections) {
    const auto [position, is_new] = sessions_.try_emplace(connection.flow, connection.open_time_ms);
    Session& session = position->second;
    if (is_new || session.miss_count > kClosingMissCount)
      changes_.push_back({connection.flow, false, session.open_time_ms});
    session.miss_count = 0;
  }
  absl::erase_if(sessions_, [&](const auto& item) {
    const auto& [flow, session] = item;
    if (session.miss_count == kClosingMissCount) changes_.push_back({flow, true, session.open_time_ms});
    return session.miss_count >= kClosingMissCount && start_ms - session.open_time_ms > retention_ms;
  });
}

std::vector<Claim> LocalSessions::list_claims() const {
  std::vector<Claim> claims;
  claims.reserve(sessions_.size());
  for (const auto& [flow, session] : sessions_)
    claims.push_back({flow, session.miss_count >= kClosingMissCount, session.open_time_ms});
  return claims;
}

}  // namespace syntick::directory
