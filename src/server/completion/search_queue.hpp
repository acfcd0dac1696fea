// The segments that wait for a dead-session search. Searches get a bounded share of the thread's time on any
// CPU, so that an ACK flood neither takes a core nor delays a held completion.
#pragma once

#include <deque>
#include <optional>

#include "admission/deferral.hpp"
#include "responder/token_bucket.hpp"

namespace syntick::server {

class SearchQueue {
 public:
  // False if the segment gets no search.
  bool push_segment(const Deferral& deferral);
  // Nothing if the queue is empty, or if the searches have used up their time for now.
  std::optional<Deferral> pop_segment(int64_t now_ms);
  void charge_time(const Deferral& deferral, int64_t now_ms, int64_t duration_ns);

  bool has_repeats() const { return !repeats_.empty(); }
  bool is_empty() const { return repeats_.empty() && first_transmissions_.empty() && bare_acks_.empty(); }

 private:
  std::deque<Deferral> repeats_;  // searched first, because randomly forged ACKs never repeat
  std::deque<Deferral> first_transmissions_;
  std::deque<Deferral> bare_acks_;  // searched last, and in less time, because floods consist of them
  TokenBucket time_bucket_;
  TokenBucket bare_ack_time_bucket_;
};

}  // namespace syntick::server
