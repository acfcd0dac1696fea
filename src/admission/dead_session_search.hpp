// Tells a later segment of a handshake from one of a session that the server has lost, within a budget of
// hashes (journal/dead-session-search.md).
#pragma once

#include <optional>

#include "admission/deferral.hpp"
#include "admission/replay_set.hpp"
#include "base/counter.hpp"
#include "responder/responder.hpp"
#include "responder/token_bucket.hpp"

namespace syntick {

class DeadSessionSearch {
 public:
  // A search costs one hash per live key and byte of the announced window. The default `max_hash_rate` is
  // about a third of a core. The budget of `burst_ms` may be granted at once. Refers to `responder`.
  DeadSessionSearch(const Responder& responder, const ReplaySet& replay_set,
                    std::optional<uint32_t> max_hash_rate, uint32_t burst_ms);

  // False if the budget has no room for a search of `deferral`.
  bool take_budget(const Deferral& deferral, const LiveKeys& keys, int64_t now_ms);
  // Returns kEarlySegment or kDeadSession.
  Reason search_segment(const Deferral& deferral, const LiveKeys& keys);

  uint64_t get_search_count() const { return search_count_.get(); }

 private:
  const Responder& responder_;
  ReplaySet replay_set_;
  RateLimit first_limit_{};
  RateLimit repeat_limit_{};
  TokenBucket first_bucket_;
  TokenBucket repeat_bucket_;
  Counter search_count_;
};

}  // namespace syntick
