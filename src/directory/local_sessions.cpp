#include "directory/local_sessions.hpp"

#include <algorithm>
#include <optional>

namespace syntick::directory {
namespace {

// A listing can miss a socket whose hash chain changes meanwhile.
constexpr uint8_t kClosingMissCount = 2;
// A peer's time is late by its feed's least delay, if anything. This allows for rounding.
constexpr int64_t kMinLeadMs = 1;
// By how much clock skew and outranking may put an earlier session's rank above a later one's.
constexpr uint32_t kMaxRankError = 10;

}  // namespace

void LocalSessions::record_opening(const Flow& flow, int64_t time_ms) {
  Session& session = sessions_[flow];
  const uint32_t old_rank = session.rank;
  session = {time_ms, 0, std::max(old_rank, get_initial_rank(time_ms))};
  // A client's ACK and its first request both complete the handshake.
  if (session.rank != old_rank || table_.find_owner(flow) != kSelf) claim_session(flow, session);
}

void LocalSessions::apply_listing(std::span<const Claim> connections, int64_t start_ms,
                                  int64_t retention_ms) {
  for (auto& [flow, session] : sessions_) session.miss_count += session.open_time_ms < start_ms;
  for (const Claim& connection : connections) {
    const bool has_time = connection.open_time_ms != kUnknownTimeMs;
    const auto [position, is_new] = sessions_.try_emplace(
        connection.flow,
        Session{connection.open_time_ms, 0, get_initial_rank(has_time ? connection.open_time_ms : start_ms)});
    auto& [flow, session] = *position;
    session.miss_count = 0;
    if (const std::optional<StoredClaim> stored = table_.find_claim(flow); !stored || stored->is_closed) {
      claim_session(flow, session);
    } else if (is_new && !has_time && stored->owner != kSelf) {
      session.rank = std::min(uint32_t{session.rank}, stored->rank - 1);
      store_change(session.make_claim(flow, false));
    } else if (is_new) {
      // The table has no rival's time. One that is the later outranks this claim in turn.
      claim_session(flow, session, kMaxRankError);
    }
  }
  absl::erase_if(sessions_, [&](const auto& item) {
    const auto& [flow, session] = item;
    if (session.miss_count < kClosingMissCount) return false;
    store_change(closed_sessions_.emplace_back(session.make_claim(flow, true)));
    return true;
  });
  const uint32_t now_s = get_initial_rank(start_ms);
  std::erase_if(closed_sessions_, [&](const Claim& claim) {
    return static_cast<int32_t>(now_s - claim.rank) > retention_ms / 1000;
  });
}

void LocalSessions::outrank_rivals() {
  for (const Claim& rival : table_.take_rivals()) {
    const auto position = sessions_.find(rival.flow);
    if (position != sessions_.end() && position->second.open_time_ms - rival.open_time_ms > kMinLeadMs)
      claim_session(rival.flow, position->second);
  }
}

std::vector<Claim> LocalSessions::list_claims() const {
  std::vector<Claim> claims;
  claims.reserve(closed_sessions_.size() + sessions_.size());
  claims.assign(closed_sessions_.begin(), closed_sessions_.end());
  for (const auto& [flow, session] : sessions_) claims.push_back(session.make_claim(flow, false));
  return claims;
}

void LocalSessions::claim_session(const Flow& flow, Session& session, uint32_t max_lead) {
  if (const std::optional<StoredClaim> stored = table_.find_claim(flow);
      stored && stored->rank >= session.rank) {
    // A server's rank must not fall, because tables have forgotten the claims that lost to it.
    if (stored->owner == kSelf) {
      session.rank = stored->rank;
    } else if (stored->rank - session.rank <= max_lead) {
      session.rank = stored->rank + 1;
    }
  }
  store_change(session.make_claim(flow, false));
}

void LocalSessions::store_change(const Claim& claim) {
  table_.store_claims(kSelf, {&changes_.emplace_back(claim), 1});
}

}  // namespace syntick::directory
