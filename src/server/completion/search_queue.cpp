#include "server/completion/search_queue.hpp"

namespace syntick::server {
namespace {

constexpr size_t kMaxSearchQueueLength = 8192;
constexpr RateLimit kSearchTimeLimit{150'000, 100'000};  // in microseconds
constexpr RateLimit kBareAckTimeLimit{25'000, 100'000};
// A stream head can be reset without a search, so it does not wait behind a longer backlog than this.
constexpr int64_t kMaxStreamHeadDelayMs = 200;

}  // namespace

bool SearchQueue::push_segment(const Deferral& deferral) {
  // TCP does not retransmit a bare ACK, but the process resubmits one that it has held.
  std::deque<Deferral>& queue = is_bare_ack(deferral.segment)       ? bare_acks_
                                : deferral.retransmission.is_repeat ? repeats_
                                                                    : first_transmissions_;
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
  std::deque<Deferral>& queue = !repeats_.empty()               ? repeats_
                                : !first_transmissions_.empty() ? first_transmissions_
                                                                : bare_acks_;
  if (&queue == &bare_acks_ && !bare_ack_time_bucket_.take_tokens(kBareAckTimeLimit, now_ms, 0))
    return std::nullopt;
  const Deferral deferral = queue.front();
  queue.pop_front();
  return deferral;
}

void SearchQueue::charge_time(const Deferral& deferral, int64_t now_ms, int64_t duration_ns) {
  const auto duration_us = static_cast<uint32_t>(duration_ns / 1000);
  time_bucket_.take_tokens(kSearchTimeLimit, now_ms, duration_us);
  if (is_bare_ack(deferral.segment))
    bare_ack_time_bucket_.take_tokens(kBareAckTimeLimit, now_ms, duration_us);
}

}  // namespace syntick::server
