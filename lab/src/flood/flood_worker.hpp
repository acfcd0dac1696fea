#pragma once

#include <atomic>
#include <deque>
#include <stop_token>

#include "base/counter.hpp"
#include "flood/pacer.hpp"
#include "flood/packet_forger.hpp"
#include "generator/options.hpp"
#include "generator/supervisor.hpp"
#include "tunnel/tunnel_writer.hpp"

namespace syntick::lab {

// What all workers share about one flood entry.
class FloodEntry {
 public:
  FloodEntry(const Population& population, uint32_t flood_index)
      : plan(population.get_plan().floods[flood_index]), forger(population, flood_index) {}

  // Throws InputError unless `packet` is a TCP segment between lab addresses. Only the first call counts.
  void set_replay_packet(std::vector<uint8_t> packet);
  // Has size 0 until set_replay_packet().
  PacketView get_replay_packet() const;

  const FloodPlan& plan;
  const PacketForger forger;

 private:
  std::vector<uint8_t> replay_packet_;
  std::atomic<bool> has_replay_packet_{false};
};

struct FloodContext {
  const GeneratorOptions& options;
  const Plan& plan;
  const std::deque<FloodEntry>& entries;
  const std::vector<Endpoint>& routers;
  const StartSignal& start_signal;
  uint32_t total_worker_count;  // in all generator processes
};

class FloodWorker {
 public:
  // `worker_index` is unique over all generator processes.
  FloodWorker(const FloodContext& context, uint32_t worker_index);

  // Returns after the last entry has ended.
  void run(const std::stop_token& stop_token);

  uint64_t get_scheduled_count(size_t flood_index) const {
    return streams_[flood_index].scheduled_count.get();
  }
  uint64_t get_sent_count(size_t flood_index) const { return streams_[flood_index].sent_count.get(); }
  // Valid after run().
  const TunnelWriter& get_writer() const { return writer_; }

 private:
  struct Stream {
    const FloodEntry& entry;
    Pacer pacer;
    Counter scheduled_count{};
    Counter sent_count{};
  };

  uint64_t send_due_packets(Stream& stream, double time_s);
  void send_forged_packets(const PacketForger& forger, uint64_t count);
  void send_copies(PacketView packet, uint64_t count);
  void advance_turn(size_t packet_count);

  FloodContext context_;
  UdpSocket socket_;
  TunnelWriter writer_;
  Random random_;
  std::deque<Stream> streams_;
  uint32_t router_index_;
  size_t turn_packet_count_ = 0;
};

}  // namespace syntick::lab
