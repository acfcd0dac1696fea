// The least that a DPDK responder can do: it swaps each frame's MAC addresses and returns it. It has the
// filter's port, memory, batches and prefetching, and none of its other queues. It touches
// only a frame's first cache line, where the filter needs two.
#include <fmt/core.h>

#include "base/clock.hpp"
#include "filter/dpdk/idle_policy.hpp"
#include "filter/dpdk/worker.hpp"

namespace syntick::bench {
namespace {

constexpr int64_t kMaxDurationNs = 3600 * kNanosecondsPerSecond;

void run_reflector(const std::string& device, int cpu, uint16_t ring_size) {
  const EalConfig eal{.device = {device}};
  const PortConfig config{.layout = {.is_steered = false},
                          .ring_size = ring_size,
                          .held_frame_count = DpdkWorker::kMaxHeldFrameCount};
  initialize_eal(eal, config.get_memory_size());
  DpdkPort port(eal.device.get_name(), config);
  std::jthread([&] {
    register_eal_thread(cpu);
    FrameQueue queue(port, {0, QueueRole::kSyns});
    PrefetchQueue prefetches;
    IdlePolicy idle_policy;
    for (const int64_t end_ns = get_monotonic_ns() + kMaxDurationNs;;) {
      const int64_t now_ns = get_monotonic_ns();
      FrameQueue::Batch& batch = queue.receive_batch(now_ns, prefetches);
      const std::span frames(batch.frames, batch.count);
      idle_policy.count_frames(frames.size());
      if (frames.empty()) {
        if (now_ns > end_ns) return;
        std::this_thread::sleep_for(std::chrono::nanoseconds(idle_policy.get_sleep_ns(now_ns)));
        continue;
      }
      for (size_t index = 0; index < frames.size(); ++index) {
        if (index % PrefetchQueue::kStepSize == 0) prefetches.prefetch_step<false>();
        __m128i* header = get_link_header(batch.payloads[index]);
        _mm_storeu_si128(header, swap_addresses(_mm_loadu_si128(header)));
      }
      queue.transmit_frames(frames, prefetches);
    }
  });
}

}  // namespace
}  // namespace syntick::bench

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) throw std::runtime_error("usage: bench-dpdk-reflector DEVICE CPU RING_SIZE");
  syntick::bench::run_reflector(arguments[1], std::stoi(arguments[2]), std::stoi(arguments[3]));
} catch (const std::exception& error) {
  fmt::print(stderr, "bench-dpdk-reflector: {}\n", error.what());
  return 1;
}
