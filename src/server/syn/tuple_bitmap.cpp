#include "server/syn/tuple_bitmap.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <system_error>
#include <utility>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "base/tcp_sockets.hpp"

namespace syntick::server {
namespace {

constexpr uint32_t kMinNewTupleCount = TupleBitmap::kBitCount / 32;
constexpr int64_t kRebuildPauseFactor = 50;  // so rebuilding takes at most 2% of a core
constexpr int64_t kRebuildRetryIntervalMs = 1000;
constexpr int64_t kBitmapPollIntervalNs = 100 * kNanosecondsPerMillisecond;
constexpr int64_t kUnusedBitmapLifetimeMs = 60'000;  // spans the pauses of a pulsed flood

uint32_t count_used_tuples(FloodState& floods) {
  uint32_t count = 0;
  for (uint64_t& word : floods.used_tuples[floods.tuple_version % 2].words)
    count += std::popcount(std::atomic_ref(word).load(std::memory_order_relaxed));
  return count;
}

// The programs mark both bitmaps, which covers the sockets that appear during the dump. After a failure
// this returns false, and the current bitmap, which has every socket, stays in use.
bool rebuild_bitmap(FloodState& floods, WorkerContext& context) try {
  constexpr int64_t kSocketCreationTimeMs = 10;  // from the mark that this erases
  TupleBitmap& bitmap = floods.used_tuples[(floods.tuple_version + 1) % 2];
  for (uint64_t& word : bitmap.words) std::atomic_ref(word).store(0, std::memory_order_relaxed);
  sleep_ms(kSocketCreationTimeMs);
  constexpr uint32_t kStateMask = ((2U << TCP_CLOSING) - 1) & ~(1U << TCP_LISTEN | 1U << TCP_CLOSE);
  visit_tcp_sockets(kStateMask, false, [&](const Flow& flow, const nlmsghdr&) {
    static_cast<void>(context.continue_running());
    const uint32_t index = TupleBitmap::get_index(flow.source.words[3], flow.source_port);
    std::atomic_ref(bitmap.words[index / 64]).fetch_or(uint64_t{1} << index % 64);
  });
  ++std::atomic_ref(floods.tuple_version);
  return true;
} catch (const std::system_error& error) {
  log_warning("cannot rebuild the bitmap of used tuples: {}", error.what());
  return false;
}

// Returns when there has been no flood for kUnusedBitmapLifetimeMs.
void follow_flood(FloodState& floods, WorkerContext& context) {
  uint64_t last_flood_end_sum = 0;
  uint32_t rebuilt_count = 0;  // of the used tuples, after the last rebuild
  int64_t next_rebuild_ms = 0;
  int64_t last_flood_ms = get_boot_time_ms();
  for (; context.continue_running() && get_boot_time_ms() - last_flood_ms < kUnusedBitmapLifetimeMs;
       context.wait_for_timeout(kBitmapPollIntervalNs)) {
    const uint64_t flood_end_sum =
        std::atomic_ref(floods.syn_flood_end).load() + std::atomic_ref(floods.segment_flood_end).load();
    if (std::exchange(last_flood_end_sum, flood_end_sum) == flood_end_sum) continue;
    last_flood_ms = get_boot_time_ms();
    if (last_flood_ms < next_rebuild_ms || count_used_tuples(floods) < rebuilt_count + kMinNewTupleCount)
      continue;
    const int64_t start_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
    if (!rebuild_bitmap(floods, context)) {
      next_rebuild_ms = get_boot_time_ms() + kRebuildRetryIntervalMs;
      continue;
    }
    rebuilt_count = count_used_tuples(floods);
    const int64_t cpu_time_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_ns;
    next_rebuild_ms = get_boot_time_ms() + kRebuildPauseFactor * cpu_time_ns / kNanosecondsPerMillisecond;
  }
}

}  // namespace

void mark_all_tuples(FloodState& floods) {
  for (uint64_t& word : floods.used_tuples[floods.tuple_version % 2].words)
    std::atomic_ref(word).store(UINT64_MAX, std::memory_order_relaxed);
  std::atomic_ref(floods.tracks_tuples).store(0);
}

void maintain_tuple_bitmap(FloodState& floods, WorkerContext& context) {
  while (context.continue_running()) {
    if (std::atomic_ref(floods.tracks_tuples).load() != 0) {
      follow_flood(floods, context);
      if (context.continue_running()) mark_all_tuples(floods);  // the flood may outlive the process
    }
    context.wait_for_timeout(kBitmapPollIntervalNs);
  }
}

}  // namespace syntick::server
