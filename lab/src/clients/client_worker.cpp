#include "clients/client_worker.hpp"

#include <thread>

#include "base/clock.hpp"

namespace syntick::lab {
namespace {

constexpr int64_t kMaxSleepNs = 5 * kNanosecondsPerMillisecond;
constexpr int64_t kDropPollIntervalNs = 100 * kNanosecondsPerMillisecond;
// The final requests saturate the lab, so they wait until the last attempts have been answered.
constexpr int64_t kFinalRequestDelayNs = kNanosecondsPerSecond;
// Keeps a backlog of scheduled traffic from starving the receive path.
constexpr uint32_t kMaxStartsPerIteration = 1024;

HugePageVector<uint32_t> select_sessions(const HugePageVector<SessionTuple>& sessions, const Shard& shard) {
  HugePageVector<uint32_t> indexes;
  for (uint32_t index = 0; index < sessions.size(); ++index) {
    if (shard.owns_address(sessions[index].flow.source)) indexes.push_back(index);
  }
  return indexes;
}

// Generous, so that no table or buffer pauses the worker to grow.
size_t estimate_shard_share(double count, uint32_t shard_count) {
  constexpr double kShardImbalance = 1.5;
  constexpr double kMaxCount = 1 << 24;
  return static_cast<size_t>(std::min(count * kShardImbalance / shard_count, kMaxCount));
}

double count_scheduled_connections(const Plan& plan) {
  double count = 0;
  double end_s = plan.duration_s;
  for (auto step = plan.clients.arrival_rate.rbegin(); step != plan.clients.arrival_rate.rend(); ++step) {
    count += step->rate * std::max(end_s - step->start_s, 0.0);
    end_s = std::min(end_s, step->start_s);
  }
  for (const FloodPlan& flood : plan.floods)
    count += flood.is_forged() ? 0 : flood.count_due_packets(kMaxPlanTimeS);
  return count;
}

size_t estimate_transient_connection_count(const Plan& plan, uint32_t shard_count) {
  constexpr double kOverheadS = 3;  // handshake and TIME_WAIT
  double count = 0;
  for (const RateStep& step : plan.clients.arrival_rate) {
    count = std::max(count, step.rate * std::min(plan.clients.lifetime_s + kOverheadS, plan.duration_s));
  }
  for (const ProbePlan& probe : plan.probes) count += probe.count;
  for (const FloodPlan& flood : plan.floods) {
    if (!flood.is_forged())
      count += std::min(flood.count_due_packets(kMaxPlanTimeS),
                        flood.rate_pps * (flood.idle_duration_s + kOverheadS));
  }
  return estimate_shard_share(count, shard_count);
}

}  // namespace

ClientWorker::ClientWorker(const ClientContext& context, const UdpSocket& socket, uint32_t shard_index,
                           ClientCounters& counters)
    : context_(context),
      plan_(context.population.get_plan()),
      socket_(socket),
      counters_(counters),
      shard_{shard_index, context.shard_count},
      session_indexes_(select_sessions(context.sessions, shard_)),
      connection_schedule_(context.population),
      request_schedule_(plan_, session_indexes_, make_random(plan_, RandomStream::kRequests, shard_index)),
      sink_(context.output_directory, shard_index, context.report_completion,
            estimate_shard_share(count_scheduled_connections(plan_), context.shard_count),
            estimate_shard_share(plan_.sessions.request_rate * plan_.duration_s, context.shard_count)),
      delay_queue_(get_monotonic_ns()),
      host_(context.population, shard_, delay_queue_, sink_, counters, get_monotonic_ns(),
            session_indexes_.size() + estimate_transient_connection_count(plan_, context.shard_count),
            estimate_shard_share(count_scheduled_connections(plan_), context.shard_count)),
      reader_(socket),
      writer_(socket, static_cast<uint32_t>(Route::kToClient), context.options.datagrams_per_send) {}

void ClientWorker::run(const std::stop_token& stop_token) {
  while (context_.targets.wait_for(std::chrono::nanoseconds(kMaxSleepNs)) != std::future_status::ready) {
    if (stop_token.stop_requested()) return;
  }
  connect_targets(context_.targets.get());
  sweep_ = SessionSweep(session_indexes_.size(), get_monotonic_ns());
  int64_t next_drop_poll_ns = 0;
  while (phase_ != Phase::kFinished) {
    if (stop_token.stop_requested()) return;
    const int64_t now_ns = get_monotonic_ns();
    host_.advance_time(now_ns);
    const bool has_received = receive_packets();
    const int64_t phase_deadline_ns = advance_phase(now_ns);
    release_due_packets(now_ns);
    writer_.flush_packets();
    if (now_ns >= next_drop_poll_ns) {
      counters_.socket_drops.set(socket_.read_drop_count());
      next_drop_poll_ns = now_ns + kDropPollIntervalNs;
    }

    if (has_received && !reader_.is_drained()) continue;
    const int64_t next_tick_ns = (now_ns / DelayQueue::kTickNs + 1) * DelayQueue::kTickNs;
    const int64_t deadline_ns = delay_queue_.get_next_due_ns(host_.get_next_deadline_ns(phase_deadline_ns));
    if (has_received || deadline_ns <= next_tick_ns) {
      // A busy worker batches by tick, because waking for each datagram would cost more than the datagram.
      std::this_thread::sleep_for(std::chrono::nanoseconds(next_tick_ns - get_monotonic_ns()));
    } else {
      wait_for_input(socket_,
                     std::chrono::nanoseconds(std::max<int64_t>(deadline_ns - get_monotonic_ns(), 0)));
    }
  }
  host_.finish_run();
  sink_.close_files();
}

// A worker uses one router, because a send costs as much as some twenty packets.
void ClientWorker::connect_targets(const ClientTargets& targets) {
  const Endpoint& router = targets.routers[shard_.index % targets.routers.size()];
  const auto set_route = [&](Route route, const Endpoint& endpoint) {
    writer_.set_destination(static_cast<uint32_t>(route), endpoint, context_.options.format);
  };
  set_route(Route::kToRouter, router);
  set_route(Route::kToOtherServerRouter, targets.other_server_router.value_or(router));
  set_route(Route::kToOldSecretFilter, targets.old_secret_filter.value_or(router));
}

bool ClientWorker::receive_packets() {
  if (!reader_.receive_datagrams()) return false;
  while (const TunnelBatch* batch = reader_.read_batch()) host_.receive_packets(batch->packets);
  return true;
}

void ClientWorker::release_due_packets(int64_t now_ns) {
  for (std::span<const DelayedPacket> packets; !(packets = delay_queue_.pop_due_packets(now_ns)).empty();) {
    host_.deliver_packets(packets);
    for (const auto [route, packet] : packets) {
      if (route == Route::kToClient) continue;
      writer_.write_packet(static_cast<uint32_t>(route), packet);
      counters_.packets_sent.add();
    }
  }
}

int64_t ClientWorker::advance_phase(int64_t now_ns) {
  const double time_s = convert_to_seconds(now_ns - start_ns_);
  const int64_t idle_deadline_ns = now_ns + kMaxSleepNs;
  switch (phase_) {
    case Phase::kOpeningSessions:
    case Phase::kSendingFinalRequests:
      return advance_sweep(now_ns) ? idle_deadline_ns : now_ns;
    case Phase::kAwaitingStart:
      if (const std::optional<int64_t> start_ns = context_.start_signal.get_start_ns()) {
        start_ns_ = *start_ns;
        host_.start_run(start_ns_);
        phase_ = Phase::kRunning;
        return now_ns;
      }
      break;
    case Phase::kRunning: {
      const double next_time_s = start_due_traffic(time_s);
      if (next_time_s == kEndOfSchedule && time_s >= plan_.duration_s) {
        sweep_ = SessionSweep(session_indexes_.size(), now_ns + kFinalRequestDelayNs);
        phase_ = Phase::kSendingFinalRequests;
      }
      return now_ns + convert_to_nanoseconds(std::min(next_time_s - time_s, convert_to_seconds(kMaxSleepNs)));
    }
    case Phase::kResettingBots:
      if (now_ns >= end_ns_) phase_ = Phase::kFinished;
      break;
    case Phase::kFinished:
      break;
  }
  return idle_deadline_ns;
}

// Returns true once every session has had its turn.
bool ClientWorker::advance_sweep(int64_t now_ns) {
  const bool is_opening = phase_ == Phase::kOpeningSessions;
  due_requests_.clear();
  while (const auto position =
             sweep_.pop_position(now_ns, host_.get_outstanding_count() + due_requests_.size())) {
    const uint32_t index = session_indexes_[*position];
    if (is_opening) {
      host_.open_session(index, context_.sessions[index]);
    } else {
      due_requests_.push_back({context_.sessions[index].flow,
                               {.scheduled_s = convert_to_seconds(now_ns - start_ns_),
                                .session_index = index,
                                .is_final = true}});
    }
  }
  host_.send_session_requests(due_requests_);
  if (sweep_.is_finished() && host_.get_outstanding_count() == 0) {
    phase_ = is_opening ? Phase::kAwaitingStart : Phase::kResettingBots;
    if (is_opening) {
      context_.report_ready();
    } else {
      end_ns_ = host_.schedule_bot_resets();
    }
  }
  return sweep_.is_finished();
}

// Returns the time of the next scheduled connection or request.
double ClientWorker::start_due_traffic(double time_s) {
  for (uint32_t count = 0;
       count < kMaxStartsPerIteration && connection_schedule_.get_next_time_s() <= time_s;) {
    const ScheduledConnection scheduled = connection_schedule_.pop_connection();
    if (!shard_.owns_address(scheduled.address)) continue;
    host_.open_connection(scheduled);
    ++count;
  }
  due_requests_.clear();
  while (due_requests_.size() < kMaxStartsPerIteration && request_schedule_.get_next_time_s() <= time_s) {
    RequestRecord& record = due_requests_.emplace_back().record;
    record.scheduled_s = request_schedule_.get_next_time_s();
    record.session_index = request_schedule_.pop_session_index();
  }
  for (SessionRequest& request : due_requests_)
    request.flow = context_.sessions[request.record.session_index].flow;
  host_.send_session_requests(due_requests_);
  return std::min(connection_schedule_.get_next_time_s(), request_schedule_.get_next_time_s());
}

}  // namespace syntick::lab
