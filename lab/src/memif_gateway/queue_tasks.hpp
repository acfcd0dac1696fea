// The two halves of the card's work for one filter worker. They may run on different threads.
#pragma once

#include <vector>

#include "memif/flood.hpp"
#include "memif_gateway/filter_links.hpp"
#include "memif_gateway/frame_queue.hpp"

namespace syntick::lab {

struct SendCounters {
  Counter routed_sent;  // of the frames that came from the router
  Counter routed_ring_drops;
};

// Fills the worker's receive rings with its share of the flood and with the router's frames.
class alignas(64) SendTask {
 public:
  // The arguments must outlive the task.
  SendTask(FilterLinks& filters, const Plan& plan, const std::deque<PacketForger>& forgers,
           uint16_t worker_index);

  // Returns the number of frames handled. `time_s` is negative before the start.
  uint32_t send_frames(double time_s);

  FrameQueue& get_input() { return input_; }
  const SendCounters& get_counters() const { return counters_; }
  const MemifFlood& get_flood() const { return flood_; }

 private:
  FloodRings select_flood_rings();
  void send_routed_frames(uint32_t count);

  FilterLinks& filters_;
  uint16_t worker_index_;
  MemifFlood flood_;
  Random random_;
  uint32_t filter_index_ = 0;  // of the last batch
  FrameQueue input_;
  SendCounters counters_;
};

// Empties the worker's transmit rings. The replies to the flood end here, and the rest goes to the router.
class alignas(64) ReceiveTask {
 public:
  // Of the flood that the filters pass, at most `max_passed_rate` frames/s go on.
  ReceiveTask(FilterLinks& filters, uint16_t worker_index, double max_passed_rate);

  uint32_t receive_frames(double time_s);

  FrameQueue& get_output() { return output_; }
  uint64_t get_undelivered_count() const { return undelivered_.get(); }

 private:
  void forward_frame(FrameKind kind, std::span<const uint8_t> frame);

  FilterLinks& filters_;
  std::vector<PortQueue> queues_;
  double passed_interval_s_;
  double next_passed_time_s_ = 0;
  double time_s_ = 0;
  size_t filter_index_ = 0;  // of the ring that is being read
  MemifReceiver::FrameHandler frame_handler_;
  FrameQueue output_;
  Counter undelivered_;
};

}  // namespace syntick::lab
