#include "node/worker_pool.hpp"

#include <future>

#include <gtest/gtest.h>

namespace syntick {
namespace {

void run_idle_worker(WorkerContext& context) {
  while (context.continue_running()) context.wait_for_input(std::span<const int>());
}

TEST(WorkerPool, BlockedWorkerIsStalledUntilItResumes) {
  std::promise<void> resume;
  WorkerPool workers;
  workers.add_worker("blocked", [&](WorkerContext& context) {
    resume.get_future().wait();
    run_idle_worker(context);
  });
  workers.start_workers();
  for (uint32_t check = 0; check < WorkerPool::kStallCheckCount; ++check) {
    EXPECT_EQ(workers.find_stalled_worker(), std::nullopt);
    EXPECT_FALSE(workers.check_progress());
  }
  EXPECT_EQ(workers.find_stalled_worker(), "blocked");

  resume.set_value();
  while (!workers.check_progress()) std::this_thread::yield();
  EXPECT_EQ(workers.find_stalled_worker(), std::nullopt);
}

TEST(WorkerPool, WaitingWorkerIsNotStalled) {
  std::atomic<WorkerContext*> worker_context = nullptr;
  WorkerPool workers;
  workers.add_worker("idle", [&](WorkerContext& context) {
    worker_context = &context;
    run_idle_worker(context);
  });
  workers.start_workers();
  while (worker_context == nullptr || !worker_context.load()->is_waiting()) std::this_thread::yield();
  for (uint32_t check = 0; check <= WorkerPool::kStallCheckCount; ++check)
    EXPECT_TRUE(workers.check_progress());
}

TEST(WorkerPool, WorkerInABlockingOperationIsNotStalled) {
  std::promise<void> start;
  std::promise<void> resume;
  WorkerPool workers;
  workers.add_worker("blocked", [&](WorkerContext& context) {
    context.run_blocking([&] {
      start.set_value();
      resume.get_future().wait();
    });
  });
  workers.start_workers();
  start.get_future().wait();
  for (uint32_t check = 0; check <= WorkerPool::kStallCheckCount; ++check)
    EXPECT_TRUE(workers.check_progress());
  resume.set_value();
}

TEST(WorkerPool, ExceptionStopsEveryWorkerAndIsRethrown) {
  WorkerPool workers;
  workers.add_worker("idle", run_idle_worker);
  workers.add_worker("failing", [](WorkerContext&) { throw std::runtime_error("failed"); });
  workers.start_workers();
  pollfd stop_event{workers.get_stop_descriptor(), POLLIN, 0};
  EXPECT_EQ(poll(&stop_event, 1, 30'000), 1);
  workers.stop_workers();
  EXPECT_THROW(workers.rethrow_worker_exception(), std::runtime_error);
}

}  // namespace
}  // namespace syntick
