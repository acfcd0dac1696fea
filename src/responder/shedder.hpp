// Decides how many SYNs a worker may answer. Has no clock or socket: the caller supplies both readings.
#pragma once

#include <cstdint>

namespace syntick {

// The state of a worker's receive queue.
struct QueueState {
  int64_t delay_ns = 0;         // how long the packets in hand were queued
  uint32_t overflow_count = 0;  // drops that the kernel reported since the last reading
  double fill_ratio = 0;        // of the queue's capacity
  bool is_drained = true;       // nothing is queued behind the packets in hand
  bool is_small = false;        // so little is queued that any delay comes from a pause of the worker
};

// Call update_load() once per receive call, and get_reply_budget() for each batch.
class Shedder {
 public:
  void update_load(int64_t monotonic_ns, const QueueState& queue);
  uint32_t get_reply_budget(uint32_t packet_count) const;

  bool is_overloaded() const { return reply_share_ < 1; }
  // True well before is_overloaded(): the time to skip optional work.
  bool is_backlogged() const { return is_backlogged_; }

 private:
  double reply_share_ = 1;
  int64_t last_short_queue_ns_ = 0;
  bool is_backlogged_ = false;
};

}  // namespace syntick
