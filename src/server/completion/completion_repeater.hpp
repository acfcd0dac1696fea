// Repeats the completions that have gone to a peer or await one, as their clients would retransmit a request.
// The program removes those that need no repeat, so its map holds few also while no process runs.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "admission/deferral.hpp"
#include "base/clock.hpp"

namespace syntick::server {

class CompletionRepeater {
 public:
  // `submit_completion` returns false if the completion is settled.
  CompletionRepeater(int map, std::function<bool(const Deferral&)> submit_completion);

  // `has_all_feeds`: every peer's feed is current. Returns the time of the next call.
  int64_t repeat_completions(bool has_all_feeds, int64_t now_ms);

 private:
  void repeat_completion(Deferral& deferral, bool has_all_feeds, int64_t now_ms);

  int map_;
  std::function<bool(const Deferral&)> submit_completion_;
  std::vector<Flow> flows_;
  std::vector<Deferral> deferrals_;
  const int64_t start_ms_ = get_boot_time_ms();
  int64_t due_ms_ = 0;
};

}  // namespace syntick::server
