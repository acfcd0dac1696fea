#include "server/completion/completion_repeater.hpp"

#include <bpf/bpf.h>

#include <cerrno>
#include <span>
#include <utility>

#include "bpf/object.hpp"

namespace syntick::server {
namespace {

constexpr uint32_t kBatchSize = 256;
constexpr int64_t kScanIntervalMs = 50;
constexpr int64_t kFeedTimeoutMs = 500;
// The first repeats outlast the timeout of a query, and reach a peer that is alive.
constexpr uint8_t kFastRepeatCount = 5;
constexpr int64_t kFastRepeatIntervalMs = 200;
// The others last until a dead peer counts as silent, and its tuples are free.
constexpr uint8_t kMaxRepeatCount = 20;
constexpr int64_t kSlowRepeatIntervalMs = 1000;

}  // namespace

CompletionRepeater::CompletionRepeater(int map, std::function<bool(const Deferral&)> submit_completion)
    : map_(map),
      submit_completion_(std::move(submit_completion)),
      flows_(kBatchSize),
      deferrals_(kBatchSize) {}

int64_t CompletionRepeater::repeat_completions(bool has_all_feeds, int64_t now_ms) {
  if (now_ms < due_ms_) return due_ms_;
  uint32_t bucket_index = 0;
  for (int result = 0; result == 0;) {
    uint32_t count = kBatchSize;
    result = bpf_map_lookup_batch(map_, &bucket_index, &bucket_index, flows_.data(), deferrals_.data(),
                                  &count, nullptr);
    if (result != -ENOENT) check_bpf_result(result, "read the completions that await peers");
    for (Deferral& deferral : std::span(deferrals_).first(count))
      repeat_completion(deferral, has_all_feeds, now_ms);
  }
  return due_ms_ = now_ms + kScanIntervalMs;
}

void CompletionRepeater::repeat_completion(Deferral& deferral, bool has_all_feeds, int64_t now_ms) {
  const uint8_t count = deferral.retransmission.count++;
  if (now_ms < deferral.time_ms + (count < kFastRepeatCount ? kFastRepeatIntervalMs : kSlowRepeatIntervalMs))
    return;
  // A peer may have opened it while no process was reading the feeds.
  if (deferral.time_ms < start_ms_ && now_ms < start_ms_ + kFeedTimeoutMs && !has_all_feeds) return;
  deferral.time_ms = now_ms;
  const Flow& flow = deferral.segment.flow;
  if (bpf_map_update_elem(map_, &flow, &deferral, BPF_EXIST) == -ENOENT) return;
  if (count >= (has_all_feeds ? kFastRepeatCount + 1 : kMaxRepeatCount) || !submit_completion_(deferral))
    bpf_map_delete_elem(map_, &flow);
}

}  // namespace syntick::server
