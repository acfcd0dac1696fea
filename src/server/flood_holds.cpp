#include "server/flood_holds.hpp"

#include <utility>

#include "base/clock.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kFloodSampleIntervalMs = 500;
constexpr int64_t kFloodHoldMs = 2000;
// A flood lasts while SYNs exceed the completed handshakes by both of these.
constexpr int64_t kMinExcessSynRate = 50;
constexpr int64_t kMinExcessPercent = 10;

}  // namespace

FloodHolds::Sample FloodHolds::read_sample(uint32_t service_index) const {
  const auto sum_count = [&](TrafficKind kind) {
    return static_cast<int64_t>(programs_.sum_counts(
        [&](CpuCounts& counts) -> auto& { return counts.traffic.get_count(service_index, kind); }));
  };
  return {get_boot_time_ms(), sum_count(TrafficKind::kSyn), sum_count(TrafficKind::kHandshake)};
}

void FloodHolds::update_holds() {
  const int64_t now_ms = get_boot_time_ms();
  for (uint32_t index = 0; index < kMaxServices; ++index) {
    const std::atomic_ref hold_end_ms(floods_.services[index].hold_end_ms);
    const std::atomic_ref has_overflowed(floods_.services[index].has_overflowed);
    Sample& sample = samples_[index];
    bool is_flooded = has_overflowed.load() != 0;
    if (is_flooded) has_overflowed.store(0);
    if (is_flooded || (hold_end_ms.load() != 0 && now_ms - sample.time_ms >= kFloodSampleIntervalMs)) {
      const Sample previous = std::exchange(sample, read_sample(index));
      const int64_t handshake_count = sample.handshake_count - previous.handshake_count;
      const int64_t excess_count = sample.syn_count - previous.syn_count - handshake_count;
      is_flooded |= 1000 * excess_count > kMinExcessSynRate * (sample.time_ms - previous.time_ms) &&
                    100 * excess_count > kMinExcessPercent * handshake_count;
    }
    if (is_flooded) {
      hold_end_ms.store(now_ms + kFloodHoldMs);
    } else if (hold_end_ms.load() != 0 && hold_end_ms.load() <= now_ms) {
      hold_end_ms.store(0);
    }
  }
}

}  // namespace syntick::server
