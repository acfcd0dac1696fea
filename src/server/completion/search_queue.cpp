#include "server/completion/search_queue.hpp"

namespace syntick::server {
namespace {

constexpr size_t kMaxSearchQueueLength = 8192;
constexpr RateLimit kSearchTimeLimit{150'000, 100'000};  // in microseconds
// A stream head can be reset without a search, so it does not wait behind a longer backlog than this.
constexpr int64_t kMaxStreamHeadDelayMs = 200;

}  // namespace

bool SearchQueue::push_segment(const Deferral& deferral) {
  // TCP does not retransmit a bare ACK, but the process resubmits one that it has held.
  const bool is_repeat = deferral.retransmission.is_repeat && !is_bare_ack(deferral.segment);
  std::deque<Deferral>& queue = is_repeat ? repeats_ : first_transmissions_;
  const int64_t backlog_ms = queue.empty() ? 0 : deferral.time_ms - queue.front().time_ms;
  if (queue.size() == kMaxSearchQueueLength ||
      (deferral.retransmission.is_stream_head && backlog_ms > kMaxStreamHeadDelayMs)) {
    return false;
  }
  queue.push_back(deferral);
  return true;
}

std::optional<Deferral> SearchQueue::pop_segment(int64_t now_ms) {
  if (is_empty() || !time_bucket_.take_tokens(kSearchTimeLimit, now_ms, 0)) return std::nullopt;
  std::deque<Deferral>& queue = repeats_.empty() ? first_transmissions_ : repeats_;
  const Deferral deferral = queue.front();
  queue.pop_front();
  return deferral;
}

void SearchQueue::charge_time(int64_t now_ms, int64_t duration_ns) {
  time_bucket_.take_tokens(kSearchTimeLimit, now_ms, static_cast<uint32_t>(duration_ns / 1000));
}

}  // namespace syntick::server
