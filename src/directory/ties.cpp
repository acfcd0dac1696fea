#include "directory/ties.hpp"

#include <algorithm>
#include <optional>

namespace syntick::directory {
namespace {

// A peer's time is late by its feed's least delay, if anything. The first allows for rounding.
constexpr int64_t kMinLeadMs = 1;
constexpr int64_t kMaxTimeErrorMs = 200;
// Puts a renewal into a later second than the tie, in every table.
constexpr int64_t kRenewalDelayMs = 1000 + kMaxTimeErrorMs;
// By then a rival that is certainly newer has renewed its claim.
constexpr int64_t kUncertainRenewalDelayMs = 2000;
constexpr int64_t kMaxTieAgeMs = 600'000;

}  // namespace

void TieBreaker::settle_ties(SessionTable& table, LocalSessions& sessions, int64_t now_ms) {
  for (const Claim& rival : table.take_ties()) {
    const std::optional<int64_t> time_ms = sessions.find_open_time_ms(rival.flow);
    if (!time_ms || rival.open_time_ms - *time_ms > kMaxTimeErrorMs) continue;
    ties_.push_back({rival.flow, std::max(*time_ms, rival.open_time_ms), now_ms,
                     *time_ms - rival.open_time_ms > kMinLeadMs});
  }
  std::erase_if(ties_, [&](const Tie& tie) { return settle_tie(tie, table, sessions, now_ms); });
}

bool TieBreaker::settle_tie(const Tie& tie, const SessionTable& table, LocalSessions& sessions,
                            int64_t now_ms) {
  if (now_ms - tie.time_ms < kRenewalDelayMs) return false;
  const std::optional<Claim> stored = table.find_claim(tie.flow, now_ms);
  if (stored && stored->open_time_ms / 1000 > tie.time_ms / 1000) return true;
  // If neither is certainly newer, the one that still has a connection wins.
  const bool is_open = sessions.is_open(tie.flow);
  const bool is_due =
      tie.is_newer ||
      (is_open ? sessions.is_listed(tie.flow, tie.discovery_time_ms + kUncertainRenewalDelayMs)
               : stored && stored->is_closed);
  if (is_due) sessions.renew_claim(tie.flow, now_ms);
  return is_due || now_ms - tie.discovery_time_ms > kMaxTieAgeMs;
}

}  // namespace syntick::directory
