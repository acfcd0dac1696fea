// Floods one memif client and checks what it returns. Runs a trial for each JSON line on stdin, and prints
// its counts. bench/dpdk/memif_link.py shows the keys.
#include <immintrin.h>

#include <barrier>
#include <deque>
#include <iostream>
#include <map>
#include <thread>

#include <fmt/core.h>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "base/log.hpp"
#include "common/comparison.hpp"
#include "dpdk/trial_sender.hpp"
#include "keyring/watcher.hpp"
#include "memif/receiver.hpp"
#include "memif/server.hpp"

namespace syntick::bench {
namespace {

using Json = nlohmann::json;

constexpr lab::LinkAddresses kAddresses{MacAddress{0x01'00'00'00'00'02}, MacAddress{0xfe'00'00'00'00'02}};
constexpr auto kConnectTimeout = std::chrono::seconds(60);
constexpr double kDrainS = 0.03;

// The rings that one CPU serves.
struct GeneratorThread {
  std::vector<TrialSender*> senders;
  std::vector<lab::MemifReceiver*> receivers;
  double idle_s = 0;

  void run_loop(int64_t start_ns, double duration_s) {
    const lab::MemifReceiver::FrameHandler ignore_frame = [](lab::FrameKind, std::span<const uint8_t>) {};
    for (double time_s = 0; time_s < duration_s + kDrainS;) {
      uint32_t frame_count = 0;
      for (lab::MemifReceiver* receiver : receivers) frame_count += receiver->receive_frames(ignore_frame);
      const bool is_sending = time_s < duration_s;
      for (TrialSender* sender : senders) frame_count += is_sending ? sender->send_frames(time_s) : 0;
      // Each poll takes a ring's index from the filter's cache.
      for (int count = 0; frame_count == 0 && count < 16; ++count) _mm_pause();
      const double previous_s = std::exchange(time_s, convert_to_seconds(get_monotonic_ns() - start_ns));
      if (frame_count == 0 && is_sending) idle_s += time_s - previous_s;
    }
  }
};

Json run_trial(const Json& trial, const lab::MemifConnection& connection, KeyringWatcher& watcher) {
  const lab::Population population(lab::parse_plan(trial.at("plan").dump()));
  const double duration_s = population.get_plan().duration_s;
  const std::vector<uint32_t> send_cpus = trial.at("send_cpus"), receive_cpus = trial.at("receive_cpus");
  const uint32_t worker_count = send_cpus.size();
  const uint32_t first_session_queue = trial.at("first_session_queue");

  std::deque<lab::MemifSender> rings;
  std::deque<lab::MemifReceiver> receivers;
  std::deque<TrialSender> senders;
  std::map<uint32_t, GeneratorThread> threads;  // by CPU
  for (uint32_t queue = 0; queue < first_session_queue + worker_count; ++queue) {
    rings.emplace_back(connection.rings_to_client.at(queue), kAddresses);
    threads[receive_cpus.at(queue % worker_count)].receivers.push_back(
        &receivers.emplace_back(connection.rings_from_client.at(queue), kAddresses, watcher.make_reader()));
  }
  for (uint32_t index = 0; index < worker_count; ++index) {
    threads[send_cpus[index]].senders.push_back(&senders.emplace_back(
        population, index, worker_count, rings[index], rings[first_session_queue + index]));
  }

  int64_t start_ns = 0;
  std::barrier barrier(std::ssize(threads), [&]() noexcept { start_ns = get_monotonic_ns(); });
  std::vector<std::jthread> running_threads;
  for (auto& entry : threads) {
    running_threads.emplace_back([&] {
      pin_thread(entry.first);
      barrier.arrive_and_wait();
      entry.second.run_loop(start_ns, duration_s);
    });
  }
  running_threads.clear();

  std::map<std::string, double> totals;
  for (const auto& [cpu, thread] : threads)
    totals["idle_share"] += thread.idle_s / duration_s / static_cast<double>(threads.size());
  const auto add_count = [&](const char* name, uint64_t count) {
    totals[name] += static_cast<double>(count);
  };
  for (const TrialSender& sender : senders) {
    add_count("offered", sender.counts.flood_frames);
    add_count("offered_session_frames", sender.counts.session_frames);
    add_count("batches", sender.counts.batches);
    add_count("late_batches", sender.counts.late_batches);
  }
  for (const lab::MemifReceiver& receiver : receivers) {
    const lab::MemifReceiverCounters& counters = receiver.get_counters();
    add_count("replies", counters.flood_replies.get());
    add_count("passed", counters.passed_flood_frames.get());
    add_count("valid_cookies", counters.valid_cookies.get());
    add_count("wrong",
              counters.wrong_replies.get() + counters.other_frames.get() + counters.invalid_cookies.get());
  }
  return totals;
}

void run_generator(const std::string& socket_path, const std::string& keyring_path) {
  KeyringWatcher watcher({.location = keyring_path});
  lab::MemifServer server(socket_path);
  print_json_line({{"event", "listening"}});
  const auto connection = server.accept_client(kConnectTimeout);
  if (!connection) throw std::runtime_error("no memif client connected to " + socket_path);
  print_json_line({{"event", "connected"}});
  for (std::string line; std::getline(std::cin, line);)
    print_json_line(run_trial(Json::parse(line), *connection, watcher));
}

}  // namespace
}  // namespace syntick::bench

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) throw std::runtime_error("usage: bench-dpdk SOCKET KEYRING");
  syntick::configure_logging("bench-dpdk");
  syntick::bench::run_generator(arguments[1], arguments[2]);
} catch (const std::exception& error) {
  fmt::print(stderr, "bench-dpdk: {}\n", error.what());
  return 1;
}
