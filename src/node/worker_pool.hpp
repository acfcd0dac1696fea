#pragma once

#include <deque>
#include <exception>
#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "base/file_descriptor.hpp"
#include "node/worker_context.hpp"

namespace syntick {

// Runs the worker threads and detects a stalled one. All methods are for the owning thread.
class WorkerPool {
 public:
  // Counted in checks and not in time, so that pausing the whole process is not a stall.
  static constexpr uint32_t kStallCheckCount = 3;

  WorkerPool();
  ~WorkerPool() { stop_workers(); }

  void add_worker(std::string name, std::function<void(WorkerContext&)> run_worker);
  void start_workers();
  void stop_workers();
  // After stop_workers.
  void rethrow_worker_exception() const;

  // Readable once any worker has ended.
  int get_stop_descriptor() const { return stop_event_.get(); }

  // Returns whether every worker is waiting or has made progress since the last call.
  bool check_progress();
  // The name of a worker that failed the last kStallCheckCount checks.
  std::optional<std::string> find_stalled_worker() const;

 private:
  struct Worker {
    WorkerContext context;
    std::string name{};
    std::function<void(WorkerContext&)> run{};
    std::thread thread{};
    std::exception_ptr exception{};
    uint64_t last_iteration_count = 0;
    uint32_t failed_check_count = 0;

    Worker(const std::atomic<bool>& is_stopping, int stop_descriptor)
        : context(is_stopping, stop_descriptor) {}
  };

  void run_worker_thread(Worker& worker);
  void request_stop();

  std::atomic<bool> is_stopping_{false};
  FileDescriptor stop_event_;
  std::deque<Worker> workers_;
};

}  // namespace syntick
