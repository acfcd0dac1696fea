// One thread's share of a plan's floods, open loop. It ends with the plan's last entry, and parse_plan() has
// confined its addresses to the lab's ranges.
#pragma once

#include <deque>

#include "base/counter.hpp"
#include "flood/pacer.hpp"
#include "memif/sender.hpp"

namespace syntick::lab {

// A forger for each flood entry, which all threads share. `population` must outlive them.
// Throws InputError for the kinds "replay", "malformed" and "idle_connection".
std::deque<PacketForger> make_memif_forgers(const Population& population);

// Of one entry. Its scheduled packets that are in no count were skipped, because the thread was late.
struct MemifFloodCounters {
  Counter sent;
  Counter ring_drops;  // due while the ring was full, as a card drops them; they are not built
  Counter unfiltered;  // due while there was no ring
};

// A card's flow rule chooses by the SYN flag. Without the rule, both are the same ring.
struct FloodRings {
  MemifSender* syns = nullptr;
  MemifSender* segments = nullptr;

  MemifSender* select_ring(const FloodPlan& flood) const { return flood.has_syn_flag() ? syns : segments; }
};

class alignas(64) MemifFlood {
 public:
  // `forgers` must outlive the flood.
  MemifFlood(const std::deque<PacketForger>& forgers, double share, Random random);

  // Finds the frames that are due for `rings`, and returns their number. `time_s` counts from the plan's
  // start. Call send_due_frames() next.
  uint32_t take_due_frames(double time_s, FloodRings rings);
  uint32_t count_due_frames(const MemifSender* ring) const;
  void send_due_frames();

  bool is_finished(double time_s) const;
  const MemifFloodCounters& get_counters(size_t flood_index) const { return streams_[flood_index].counters; }

 private:
  struct Stream {
    const PacketForger& forger;
    Pacer pacer;
    MemifSender* ring = nullptr;
    uint32_t due_count = 0;
    MemifFloodCounters counters{};
  };

  std::deque<Stream> streams_;
  size_t first_stream_index_ = 0;
  Random random_;
};

}  // namespace syntick::lab
