// Decides when a router worker sends the packets that it has queued for its servers.
#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

namespace syntick::lab {

// Each flush wakes every server, which costs more than all other work on the players' packets.
class FlushTimer {
 public:
  using Clock = std::chrono::steady_clock;

  // `server_count` is that of the fleet, which `worker_count` workers share.
  // With a longer `server_round_interval`, groups of servers take turns, so that they do not all wake at
  // once.
  void set_fleet_size(size_t server_count, size_t worker_count, Clock::duration round_interval,
                      Clock::duration server_round_interval) {
    const bool is_staggered = server_round_interval > round_interval;
    group_count_ =
        is_staggered ? static_cast<uint32_t>(kRoundsPerFlush * server_round_interval / round_interval) : 1;
    group_index_ %= group_count_;
    interval_ = kRoundsPerFlush * std::max(round_interval, server_round_interval) *
                std::max<int64_t>(1, static_cast<int64_t>(server_count) / kServersPerInterval) / group_count_;
    flood_rate_ = kFloodRatePerServer * static_cast<double>(server_count) / static_cast<double>(worker_count);
  }

  Clock::time_point get_deadline() const { return deadline_; }
  uint32_t get_group_index() const { return group_index_; }
  uint32_t get_group_count() const { return group_count_; }

  // `packet_count` is the worker's total of packets to servers.
  void record_flush(Clock::time_point now, uint64_t packet_count) {
    const std::chrono::duration<double> elapsed = now - std::exchange(last_flush_, now);
    const auto new_count = static_cast<double>(packet_count - std::exchange(packet_count_, packet_count));
    deadline_ = now + interval_ * (new_count > flood_rate_ * elapsed.count() ? kFloodIntervalFactor : 1);
    group_index_ = (group_index_ + 1) % group_count_;
  }

 private:
  static constexpr int kRoundsPerFlush = 2;
  // A larger fleet is flushed less often, so that it costs no more wakeups.
  static constexpr int64_t kServersPerInterval = 32;
  // From this many packets per second, a server's queue fills and is sent every 2 ms even without a flush.
  static constexpr double kFloodRatePerServer = 64'000;
  static constexpr int kFloodIntervalFactor = 4;

  uint32_t group_count_ = 1;
  uint32_t group_index_ = 0;
  Clock::duration interval_{};
  double flood_rate_ = 0;
  Clock::time_point deadline_;
  Clock::time_point last_flush_;
  uint64_t packet_count_ = 0;
};

}  // namespace syntick::lab
