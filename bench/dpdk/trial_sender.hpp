// One worker's share of a trial. The plan's first flood entry is the flood, and the second stands for the
// sessions' segments. A flood with the rate 0 is sent whenever the ring has room.
#pragma once

#include "flood/pacer.hpp"
#include "memif/sender.hpp"

namespace syntick::bench {

class alignas(64) TrialSender {
 public:
  struct Counts {
    uint64_t flood_frames = 0;  // offered; those that find the ring full are not built
    uint64_t session_frames = 0;
    uint64_t batches = 0;
    uint64_t late_batches = 0;  // of an unpaced flood: sent after the filter had emptied the ring
  };

  // `flood_ring` and `session_ring` may be the same.
  TrialSender(const lab::Population& population, uint32_t index, uint32_t worker_count,
              lab::MemifSender& flood_ring, lab::MemifSender& session_ring);

  // Returns the number of frames that it wrote.
  uint32_t send_frames(double time_s);

  Counts counts;

 private:
  struct Stream {
    lab::PacketForger forger;
    lab::Pacer pacer;
    lab::MemifSender& ring;
  };

  uint32_t fill_ring();

  Stream flood_;
  Stream sessions_;
  bool is_paced_;
  lab::Random random_;
  double next_time_s_ = 0;
};

}  // namespace syntick::bench
