#include "clients/schedule.hpp"

#include <algorithm>
#include <numeric>

#include "base/clock.hpp"

namespace syntick::lab {
namespace {

// How long before its flood the completion to replay is captured.
constexpr double kReplayLeadS = 1;

constexpr int64_t kMinSweepIntervalNs = 4000;
constexpr int64_t kMaxSweepBurstNs = kNanosecondsPerMillisecond;
constexpr double kMaxSweepDurationS = 60;
constexpr size_t kMinSweepWindow = 512;
constexpr size_t kMaxSweepWindow = 32768;

}  // namespace

ConnectionSchedule::ConnectionSchedule(const Population& population)
    : population_(population), plan_(population.get_plan()) {
  const auto add_source = [&](Purpose purpose, uint32_t index, double time_s, uint32_t count) {
    sources_.push_back(
        {purpose, index, make_random(plan_, RandomStream::kConnections, sources_.size()), time_s, count});
  };
  add_source(Purpose::kAttempt, 0, 0, 0);
  draw_next_batch(sources_.front());
  for (uint32_t index = 0; index < plan_.probes.size(); ++index) {
    const ProbePlan& probe = plan_.probes[index];
    if (probe.count != 0) add_source(Purpose::kProbe, index, probe.interval.start_s, probe.count);
  }
  for (uint32_t index = 0; index < plan_.floods.size(); ++index) {
    const FloodPlan& flood = plan_.floods[index];
    if (flood.kind == FloodKind::kIdleConnection && flood.rate_pps != 0) {
      add_source(Purpose::kBot, index, 0, 0);
      sources_.back().bot_addresses = std::make_shared<BotAddresses>(population, index);
      draw_next_bot(sources_.back());
    }
    if (flood.kind != FloodKind::kReplay) continue;
    add_source(Purpose::kReplaySource, index, std::max(0.0, flood.interval.start_s - kReplayLeadS), 1);
  }
  select_next_source();
}

ScheduledConnection ConnectionSchedule::pop_connection() {
  Source& source = sources_[next_source_];
  ScheduledConnection connection{source.time_s, source.purpose, source.index, kNoAddressIndex};
  if (source.purpose == Purpose::kBot) {
    connection.address = source.bot_addresses->draw_address(source.random);
    draw_next_bot(source);
  } else {
    connection.address_index =
        population_.draw_address_index(population_.draw_family(source.random), source.random);
    connection.address = population_.get_address(connection.address_index);
    advance_source(source);
  }
  select_next_source();
  return connection;
}

void ConnectionSchedule::advance_source(Source& source) {
  --source.remaining_count;
  if (source.purpose == Purpose::kAttempt) {
    if (source.remaining_count == 0) draw_next_batch(source);
  } else if (source.remaining_count == 0) {
    source.time_s = kEndOfSchedule;
  } else {
    const ProbePlan& probe = plan_.probes[source.index];
    source.time_s = std::lerp(probe.interval.end_s, probe.interval.start_s,
                              static_cast<double>(source.remaining_count) / probe.count);
  }
}

void ConnectionSchedule::draw_next_batch(Source& source) {
  const std::vector<RateStep>& steps = plan_.clients.arrival_rate;
  source.remaining_count = source.random.draw_geometric(plan_.clients.burst_size);
  // The process is memoryless, so a gap that crosses a step is drawn again from the step.
  for (; rate_step_index_ < steps.size(); ++rate_step_index_) {
    const RateStep& step = steps[rate_step_index_];
    if (step.rate == 0) continue;
    const bool is_last = rate_step_index_ + 1 == steps.size();
    const double end_s =
        std::min(plan_.duration_s, is_last ? kEndOfSchedule : steps[rate_step_index_ + 1].start_s);
    const double time_s = std::max(source.time_s, step.start_s) +
                          source.random.draw_exponential(plan_.clients.burst_size / step.rate);
    if (time_s < end_s) {
      source.time_s = time_s;
      return;
    }
  }
  source.time_s = kEndOfSchedule;
}

void ConnectionSchedule::draw_next_bot(Source& source) const {
  const FloodPlan& flood = plan_.floods[source.index];
  source.due_count += source.random.draw_exponential(1);
  source.time_s = flood.find_due_time_s(source.due_count);
  if (source.time_s >= flood.interval.end_s) source.time_s = kEndOfSchedule;
}

void ConnectionSchedule::select_next_source() {
  next_source_ =
      static_cast<size_t>(std::ranges::min_element(sources_, {}, &Source::time_s) - sources_.begin());
}

RequestSchedule::RequestSchedule(const Plan& plan, std::span<const uint32_t> session_indexes, Random random)
    : session_indexes_(session_indexes), random_(random), duration_s_(plan.duration_s) {
  const std::vector<double> all_weights = make_zipf_weights(plan.sessions.count, plan.sessions.request_zipf);
  std::vector<double> weights;
  weights.reserve(session_indexes.size());
  for (const uint32_t index : session_indexes) weights.push_back(all_weights[index]);
  if (const double weight = std::reduce(weights.begin(), weights.end()); weight > 0) {
    sampler_ = WeightedSampler(weights);
    rate_ = plan.sessions.request_rate * weight / std::reduce(all_weights.begin(), all_weights.end());
  }
  draw_next_time();
}

uint32_t RequestSchedule::pop_session_index() {
  draw_next_time();
  return session_indexes_[sampler_.draw_index(random_)];
}

void RequestSchedule::draw_next_time() {
  if (rate_ > 0) time_s_ += random_.draw_exponential(1 / rate_);
  if (rate_ == 0 || time_s_ >= duration_s_) time_s_ = kEndOfSchedule;
}

std::optional<size_t> SessionSweep::pop_position(int64_t now_ns, size_t outstanding_count) {
  if (is_finished() || now_ns < next_start_ns_) return std::nullopt;
  const double min_fraction = convert_to_seconds(now_ns - start_ns_) / kMaxSweepDurationS;
  const bool is_overdue =
      static_cast<double>(started_count_) < min_fraction * static_cast<double>(total_count_);
  if (!is_overdue && outstanding_count >= std::clamp(total_count_ / 16, kMinSweepWindow, kMaxSweepWindow)) {
    return std::nullopt;
  }
  next_start_ns_ = std::max(next_start_ns_, now_ns - kMaxSweepBurstNs) + kMinSweepIntervalNs;
  return started_count_++;
}

}  // namespace syntick::lab
