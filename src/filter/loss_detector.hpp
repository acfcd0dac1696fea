// Decides from frame counts whether the filter returns the service traffic that it receives. Has no clock.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

namespace syntick {

// A router that sends no more traffic must be able to try again after a repair.
inline constexpr int64_t kLossHoldTimeMs = 10'000;

// Cumulative counts.
struct FrameCounts {
  // Frames that the program or a worker gave to the driver, before and after the driver's counts were read.
  uint64_t returned_before = 0;
  uint64_t returned_after = 0;
  std::optional<uint64_t> transmitted;  // absent if a driver leaves XDP frames out of this count
  uint64_t transmit_failures = 0;
  uint64_t unhandled = 0;  // frames for a service that the program passed to the host's kernel
  // False while the links cannot be read. A driver may then be rebuilding its rings, which loses a burst.
  bool is_link_known = true;
  int64_t monotonic_ms = 0;  // set by add_sample()
};

struct FrameLoss {
  uint64_t received_count = 0;
  uint64_t untransmitted_count = 0;
  uint64_t unhandled_count = 0;
};

class LossDetector {
 public:
  static constexpr int64_t kSampleIntervalMs = 250;

  // Call every kSampleIntervalMs.
  void add_sample(int64_t monotonic_ms, const FrameCounts& counts);
  // Call when later counts are not comparable with the earlier ones.
  void discard_samples() { samples_.clear(); }
  // Call when the links were unchanged at `monotonic_ms`, which settles the earlier samples.
  void confirm_link(int64_t monotonic_ms);

  // Present from a significant loss until frames return again, or for some time if none arrive.
  const std::optional<FrameLoss>& get_loss() const { return loss_; }

 private:
  bool is_loss_confirmed() const;

  std::deque<FrameCounts> samples_;
  std::optional<FrameLoss> loss_;
  int64_t loss_time_ms_ = 0;
};

}  // namespace syntick
