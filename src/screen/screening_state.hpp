// What a filter's workers share with the thread that reads the feeds. Times are CLOCK_MONOTONIC.
#pragma once

#include <atomic>

#include "base/huge_pages.hpp"
#include "directory/table.hpp"
#include "responder/standby.hpp"
#include "screen/flooded_flows.hpp"
#include "screen/recent_handshakes.hpp"
#include "screen/session_summary.hpp"

namespace syntick {

struct ScreeningTables {
  // `size_mib` is a power of two, and at least 2.
  ScreeningTables(uint32_t size_mib, const SipKey& key)
      : hash_key(key),
        sessions((size_t{size_mib} << 20) / sizeof(directory::Bucket)),
        summary(sessions.size()) {}

  RecentHandshakes& get_handshakes() { return handshakes_.front(); }

  const SipKey hash_key;
  HugePageVector<directory::Bucket> sessions;  // one SessionTable writes it
  HugePageVector<SharedWord<uint32_t>> summary;
  FloodedFlows flooded_flows;

 private:
  HugePageVector<RecentHandshakes> handshakes_{1};
};

struct ScreeningState {
  std::atomic<ScreeningTables*> tables = nullptr;  // null without `peer`; they outlive the workers
  // The directory has every session that was opened before this time.
  std::atomic<int64_t> complete_until_ms = INT32_MIN;
  // Counts unknown segments as a filter on standby counts SYNs, and so stands by while there is no flood.
  alignas(64) Standby flood{};
  alignas(64) TokenBucket budget;

  bool is_complete(uint64_t now_ns) const {
    return static_cast<int64_t>(now_ns / kMillisecondNs) - complete_until_ms.load() <
           directory::kMaxFeedLagMs;
  }
  bool is_screening(uint64_t now_ns) const { return is_complete(now_ns) && !flood.is_standing_by(now_ns); }
};

}  // namespace syntick
