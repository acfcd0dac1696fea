#include "node/worker_pool.hpp"

#include <pthread.h>
#include <sys/eventfd.h>

#include <cstring>

#include "base/system_call.hpp"

namespace syntick {
namespace {

// The deepest calls run only under overload, which is when a worker has no time for page faults.
__attribute__((noinline)) void prefault_stack() {
  char pages[256 * 1024];
  explicit_bzero(pages, sizeof(pages));
}

}  // namespace

constexpr size_t kMaxThreadNameLength = 15;

WorkerPool::WorkerPool()
    : stop_event_(check_system_call(eventfd(0, EFD_CLOEXEC), "cannot create an eventfd")) {}

void WorkerPool::add_worker(std::string name, std::function<void(WorkerContext&)> run_worker) {
  Worker& worker = workers_.emplace_back(is_stopping_, stop_event_.get());
  worker.name = std::move(name);
  worker.run = std::move(run_worker);
}

void WorkerPool::start_workers() {
  for (Worker& worker : workers_) worker.thread = std::thread([this, &worker] { run_worker_thread(worker); });
}

void WorkerPool::stop_workers() {
  request_stop();
  for (Worker& worker : workers_) {
    if (worker.thread.joinable()) worker.thread.join();
  }
}

void WorkerPool::rethrow_worker_exception() const {
  for (const Worker& worker : workers_) {
    if (worker.exception) std::rethrow_exception(worker.exception);
  }
}

bool WorkerPool::check_progress() {
  for (Worker& worker : workers_) {
    const bool is_waiting = worker.context.is_waiting();
    const uint64_t count = worker.context.get_iteration_count();
    const bool has_progressed = std::exchange(worker.last_iteration_count, count) != count;
    worker.failed_check_count = is_waiting || has_progressed ? 0 : worker.failed_check_count + 1;
  }
  return std::ranges::all_of(workers_, [](const Worker& worker) { return worker.failed_check_count == 0; });
}

std::optional<std::string> WorkerPool::find_stalled_worker() const {
  for (const Worker& worker : workers_) {
    if (worker.failed_check_count >= kStallCheckCount) return worker.name;
  }
  return std::nullopt;
}

void WorkerPool::run_worker_thread(Worker& worker) {
  prefault_stack();
  pthread_setname_np(pthread_self(), worker.name.substr(0, kMaxThreadNameLength).c_str());
  try {
    worker.run(worker.context);
  } catch (...) {
    worker.exception = std::current_exception();
  }
  request_stop();
}

void WorkerPool::request_stop() {
  is_stopping_.store(true, std::memory_order_relaxed);
  eventfd_write(stop_event_.get(), 1);
}

}  // namespace syntick
