#include "memif_gateway/memif_gateway.hpp"

#include <emmintrin.h>
#include <fmt/core.h>
#include <pthread.h>
#include <sched.h>

#include <chrono>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "base/system_call.hpp"
#include "filter/dpdk/idle_policy.hpp"

namespace syntick::lab {
namespace {

// A task handles at most about 5,000 frames in one call.
constexpr int64_t kMinStallNs = 300'000;
// Polling more often takes the rings' indexes from the filter's cache, and cycles from a sibling thread.
constexpr int64_t kMinRoundNs = 64'000;
constexpr int kPausesPerClockRead = 16;

// Returns the time.
int64_t pause_until(int64_t deadline_ns, int64_t now_ns) {
  for (; now_ns < deadline_ns; now_ns = get_monotonic_ns()) {
    for (int count = 0; count < kPausesPerClockRead; ++count) _mm_pause();
  }
  return now_ns;
}

void pin_thread(std::jthread& thread, int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  errno = pthread_setaffinity_np(thread.native_handle(), sizeof(cpus), &cpus);
  check_system_call(errno == 0 ? 0 : -1, "cannot pin a worker to CPU {}", cpu);
}

}  // namespace

MemifGateway::MemifGateway(const MemifGatewayConfig& config, const Population& population)
    : config_(config),
      plan_(population.get_plan()),
      forgers_(make_memif_forgers(population)),
      filters_(config.layout, static_cast<uint32_t>(config.socket_paths.size())),
      worker_times_(config.worker_count) {
  for (const std::string& path : config.socket_paths) servers_.emplace_back(path);
  const uint16_t queue_count = config.layout.worker_count;
  for (uint16_t index = 0; index < queue_count; ++index) {
    send_tasks_.emplace_back(filters_, plan_, forgers_, index);
    receive_tasks_.emplace_back(filters_, index, config.tunnel.max_server_flood_rate / queue_count);
  }
  tunnel_worker_.emplace(config.tunnel, filters_, population, send_tasks_, receive_tasks_);
  for (uint32_t index = 0; index < config.worker_count; ++index) {
    threads_.emplace_back([this, index](const std::stop_token& token) { run_ring_worker(token, index); });
    if (!config.cpus.empty()) pin_thread(threads_.back(), config.cpus.at(index));
  }
  threads_.emplace_back([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "memif-tunnel");
    while (!stop_token.stop_requested()) {
      const auto start = std::chrono::steady_clock::now();
      const double time_s = get_time_s(get_monotonic_ns());
      tunnel_worker_->run_round(time_s, edge_);
      std::this_thread::sleep_until(start + std::chrono::microseconds(config_.round_interval_us));
    }
  });
}

double MemifGateway::get_time_s(int64_t monotonic_ns) const {
  const std::optional<int64_t> start_ns = start_signal_.get_start_ns();
  return start_ns ? convert_to_seconds(monotonic_ns - *start_ns) : -1;
}

// Task 2i sends to filter worker i, and task 2i + 1 receives from it. Each thread takes an equal range.
void MemifGateway::run_ring_worker(const std::stop_token& stop_token, uint32_t worker_index) {
  pthread_setname_np(pthread_self(), "memif-ring");
  const size_t task_count = 2 * send_tasks_.size();
  const size_t first_task = task_count * worker_index / config_.worker_count;
  const size_t end_task = task_count * (worker_index + 1) / config_.worker_count;
  WorkerTimes& times = worker_times_[worker_index];
  IdlePolicy idle_policy;
  int64_t now_ns = get_monotonic_ns();
  while (!stop_token.stop_requested()) {
    const int64_t round_start_ns = now_ns;
    uint32_t frame_count = 0;
    for (size_t task = first_task; task < end_task; ++task) {
      const bool is_sending = task % 2 == 0;
      const double time_s = get_time_s(now_ns);
      const uint32_t count = is_sending ? send_tasks_[task / 2].send_frames(time_s)
                                        : receive_tasks_[task / 2].receive_frames(time_s);
      const int64_t start_ns = std::exchange(now_ns, get_monotonic_ns());
      if (now_ns - start_ns >= kMinStallNs) {
        times.stall_ns.add(now_ns - start_ns);
      } else if (count != 0) {
        (is_sending ? times.send_ns : times.receive_ns).add(now_ns - start_ns);
      }
      frame_count += count;
    }
    idle_policy.count_frames(frame_count);
    if (const int64_t sleep_ns = frame_count == 0 ? idle_policy.get_sleep_ns(now_ns) : 0; sleep_ns != 0) {
      std::this_thread::sleep_for(std::chrono::nanoseconds(sleep_ns));
      now_ns = get_monotonic_ns();
    } else {
      now_ns = pause_until(round_start_ns + kMinRoundNs, now_ns);
    }
  }
}

void MemifGateway::accept_filters() {
  for (size_t index = 0; index < servers_.size(); ++index) {
    std::unique_ptr<MemifConnection> connection = servers_[index].accept_client({});
    if (!connection) continue;
    const size_t expected_count = config_.layout.get_queue_count();
    if (connection->rings_to_client.size() != expected_count ||
        connection->rings_from_client.size() != expected_count) {
      throw InputError(fmt::format("filter {} has {} rings; expected {}", index,
                                   connection->rings_to_client.size(), expected_count));
    }
    filters_.links[index] = &accepted_links_.emplace_back(std::move(connection));
  }
}

void MemifGateway::start_flood(int64_t monotonic_ns, const Endpoint& edge) {
  edge_ = edge;
  start_signal_.set_start_ns(monotonic_ns);
}

void MemifGateway::set_in_path(uint32_t filter_index, bool is_in_path) {
  if (filter_index >= servers_.size())
    throw InputError(fmt::format("filter {} is out of range: there are {}", filter_index, servers_.size()));
  const uint64_t bit = uint64_t{1} << filter_index;
  filters_.path_mask = is_in_path ? filters_.path_mask | bit : filters_.path_mask & ~bit;
}

std::map<std::string, uint64_t> MemifGateway::read_counters() const {
  std::map<std::string, uint64_t> totals;
  const double time_s = get_time_s(get_monotonic_ns());
  for (size_t index = 0; index < plan_.floods.size(); ++index) {
    const FloodPlan& flood = plan_.floods[index];
    const char* kind = kFloodKindNames.at(static_cast<size_t>(flood.kind));
    totals["flood_scheduled"] += static_cast<uint64_t>(flood.count_due_packets(time_s));
    for (const SendTask& task : send_tasks_) {
      const auto& [sent, ring_drops, unfiltered] = task.get_flood().get_counters(index);
      const uint64_t offered_count = sent.get() + ring_drops.get() + unfiltered.get();
      totals["flood_offered"] += offered_count;
      totals[fmt::format("flood_offered.{}", kind)] += offered_count;
      totals["flood_unfiltered"] += unfiltered.get();
      totals["flood_ring_drops"] += ring_drops.get();
      if (!flood.has_syn_flag()) totals["segments_sent"] += sent.get();
    }
  }
  for (size_t index = 0; index < send_tasks_.size(); ++index) {
    const SendCounters& counters = send_tasks_[index].get_counters();
    totals["routed_sent"] += counters.routed_sent.get();
    totals["routed_ring_drops"] += counters.routed_ring_drops.get();
    totals["flood_passed_undelivered"] += receive_tasks_[index].get_undelivered_count();
    for (const FilterLink& link : accepted_links_) {
      for (const PortQueue& queue : config_.layout.list_worker_queues(static_cast<uint16_t>(index))) {
        const MemifReceiverCounters& received = link.receivers[queue.index].get_counters();
        totals["flood_replies"] += received.flood_replies.get();
        totals[fmt::format("flood_replies.{}", index)] += received.flood_replies.get();
        totals["wrong_replies"] += received.wrong_replies.get();
        totals["flood_passed"] += received.passed_flood_frames.get();
        totals["segments_passed"] += received.passed_segments.get();
      }
    }
  }
  totals["flood_unfiltered_sent"] = tunnel_worker_->get_unfiltered_sent_count();
  totals["lab_drops"] = tunnel_worker_->read_drop_count();
  for (const WorkerTimes& times : worker_times_) {
    totals["send_ns"] += times.send_ns.get();
    totals["receive_ns"] += times.receive_ns.get();
    totals["stall_ns"] += times.stall_ns.get();
  }
  return totals;
}

}  // namespace syntick::lab
