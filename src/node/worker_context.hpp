#pragma once

#include <poll.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/clock.hpp"
#include "base/counter.hpp"

namespace syntick {

// A worker thread's link to its Node:
//
//   while (context.continue_running()) {
//     if (process_batch() == 0) context.wait_for_input(socket);
//   }
//
// A worker that is neither waiting nor calling continue_running is stalled: the node reports not ready and
// stops feeding the systemd watchdog.
class alignas(64) WorkerContext {
 public:
  static constexpr int64_t kNoTimeout = -1;
  static constexpr size_t kMaxDescriptors = 15;

  WorkerContext(const std::atomic<bool>& is_stopping, int stop_descriptor)
      : is_stopping_(is_stopping), stop_descriptor_(stop_descriptor) {}

  // Records progress. Returns false once the node is stopping.
  bool continue_running() {
    iteration_count_.add();
    return !is_stopping_.load(std::memory_order_relaxed);
  }

  // Counts as waiting while `operation` runs. For system calls that other processes can delay and that no
  // packet waits for, such as those that take the kernel's lock on network devices.
  template <class Operation>
  void run_blocking(const Operation& operation) {
    is_waiting_.store(true, std::memory_order_relaxed);
    operation();
    iteration_count_.add();
    is_waiting_.store(false, std::memory_order_release);
  }

  // Sleeps until one of at most kMaxDescriptors is readable, `timeout_ns` passes or the node stops.
  void wait_for_input(std::span<const int> descriptors, int64_t timeout_ns = kNoTimeout) {
    pollfd entries[kMaxDescriptors + 1] = {{stop_descriptor_, POLLIN, 0}};
    size_t count = 1;
    for (const int descriptor : descriptors.first(std::min(descriptors.size(), kMaxDescriptors))) {
      entries[count++] = {descriptor, POLLIN, 0};
    }
    const timespec timeout{timeout_ns / kNanosecondsPerSecond, timeout_ns % kNanosecondsPerSecond};
    run_blocking([&] { ppoll(entries, count, timeout_ns < 0 ? nullptr : &timeout, nullptr); });
  }
  void wait_for_input(int descriptor, int64_t timeout_ns = kNoTimeout) {
    wait_for_input(std::span(&descriptor, 1), timeout_ns);
  }

  void wait_for_timeout(int64_t timeout_ns) { wait_for_input(std::span<const int>(), timeout_ns); }

  // For the supervising thread.
  bool is_waiting() const { return is_waiting_.load(std::memory_order_acquire); }
  uint64_t get_iteration_count() const { return iteration_count_.get(); }

 private:
  const std::atomic<bool>& is_stopping_;
  int stop_descriptor_;
  Counter iteration_count_;
  std::atomic<bool> is_waiting_{false};
};

}  // namespace syntick
