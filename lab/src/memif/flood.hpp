// One thread's share of a plan's floods, open loop. It ends with the plan's last entry, and parse_plan() has
// confined its addresses to the lab's ranges.
#pragma once

#include <deque>

#include "base/counter.hpp"
#include "flood/pacer.hpp"
#include "memif/sender.hpp"

namespace syntick::lab {

// The plan's scheduled packets that are in neither count were skipped, because the thread was late.
struct MemifFloodCounters {
  Counter sent;
  Counter ring_drops;  // due while the ring was full, as a card drops them; they are not built
};

class alignas(64) MemifFlood {
 public:
  struct Batch {
    const PacketForger* forger = nullptr;
    uint32_t count = 0;
  };

  // `population` must outlive the flood. Throws InputError for the kinds "replay" and "malformed".
  MemifFlood(const Population& population, uint32_t worker_index, uint32_t worker_count);

  // Sends the next due batch. Returns false if none was due. `time_s` counts from the plan's start.
  bool send_due_frames(double time_s, MemifSender& sender);
  // For a caller that sends elsewhere: the next due batch, which counts as handled.
  Batch take_due_batch(double time_s, uint32_t max_catch_up_count = UINT32_MAX);

  bool is_finished(double time_s) const;
  const MemifFloodCounters& get_counters() const { return counters_; }

 private:
  struct Stream {
    PacketForger forger;
    Pacer pacer;
    uint64_t due_count = 0;
  };

  std::deque<Stream> streams_;
  Random random_;
  double next_poll_time_s_ = 0;
  MemifFloodCounters counters_;
};

}  // namespace syntick::lab
