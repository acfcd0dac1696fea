// When connections start and sessions send requests. Times are seconds from t = 0.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "clients/bot_addresses.hpp"
#include "clients/records.hpp"
#include "model/population.hpp"

namespace syntick::lab {

inline constexpr double kEndOfSchedule = std::numeric_limits<double>::infinity();

enum class Purpose : uint8_t { kAttempt, kSession, kProbe, kReplaySource, kBot };

struct ScheduledConnection {
  double time_s;
  Purpose purpose;
  uint32_t index;          // of the probe entry or the flood entry
  uint32_t address_index;  // in the pool; kNoAddressIndex for a bot
  Address address{};       // only from ConnectionSchedule
};

// The arrivals, probes, bots and replay sources of the whole plan. Every worker draws the same schedule and
// skips the addresses of other shards, so the traffic does not depend on the number of workers.
class ConnectionSchedule {
 public:
  explicit ConnectionSchedule(const Population& population);

  double get_next_time_s() const { return sources_[next_source_].time_s; }
  ScheduledConnection pop_connection();

 private:
  struct Source {
    Purpose purpose;
    uint32_t index;
    Random random;
    double time_s;
    uint32_t remaining_count;  // of the batch or the entry
    double due_count = 0;      // of bots: FloodPlan::count_due_packets() at time_s
    std::shared_ptr<const BotAddresses> bot_addresses{};
  };

  void advance_source(Source& source);
  void draw_next_batch(Source& source);
  void draw_next_bot(Source& source) const;
  void select_next_source();

  const Population& population_;
  const Plan& plan_;
  std::vector<Source> sources_;
  size_t next_source_ = 0;
  size_t rate_step_index_ = 0;
};

// One worker's share of the session requests: a Poisson process, Zipf-distributed over its sessions.
class RequestSchedule {
 public:
  // `session_indexes` are the worker's sessions.
  RequestSchedule(const Plan& plan, std::span<const uint32_t> session_indexes, Random random);

  double get_next_time_s() const { return time_s_; }
  // Returns an element of `session_indexes`.
  uint32_t pop_session_index();

 private:
  void draw_next_time();

  std::span<const uint32_t> session_indexes_;
  Random random_;
  WeightedSampler sampler_;
  double duration_s_;
  double rate_ = 0;
  double time_s_ = 0;
};

// Paces one operation on each of `total_count` sessions: opening them, or the final request. Closed loop,
// so that it adapts to the machine, with a minimum rate, so that dead servers cannot stall it.
class SessionSweep {
 public:
  SessionSweep(size_t total_count, int64_t start_ns)
      : total_count_(total_count), start_ns_(start_ns), next_start_ns_(start_ns) {}

  // The position of the next session, if it is due.
  std::optional<size_t> pop_position(int64_t now_ns, size_t outstanding_count);
  bool is_finished() const { return started_count_ == total_count_; }

 private:
  size_t total_count_;
  int64_t start_ns_;
  size_t started_count_ = 0;
  int64_t next_start_ns_;
};

}  // namespace syntick::lab
