// Wall-clock time selects cookie slots; every timer uses the monotonic clock.
#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>
#include <string_view>
#include <thread>

namespace syntick {

inline constexpr int64_t kNanosecondsPerMillisecond = 1'000'000;
inline constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

inline int64_t read_clock_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

int64_t read_time_namespace_offset_ns(std::string_view clock_name) noexcept;
// BPF programs read the host's clocks, so the times that a process shares with them must be the host's too.
inline const int64_t kMonotonicOffsetNs = read_time_namespace_offset_ns("monotonic");
inline const int64_t kBootTimeOffsetNs = read_time_namespace_offset_ns("boottime");

inline int64_t get_unix_time_ms() { return read_clock_ns(CLOCK_REALTIME) / kNanosecondsPerMillisecond; }
inline int64_t get_monotonic_ns() { return read_clock_ns(CLOCK_MONOTONIC) - kMonotonicOffsetNs; }
inline int64_t get_monotonic_ms() { return get_monotonic_ns() / kNanosecondsPerMillisecond; }
// Also counts the time for which the machine was suspended.
inline int64_t get_boot_time_ms() {
  return (read_clock_ns(CLOCK_BOOTTIME) - kBootTimeOffsetNs) / kNanosecondsPerMillisecond;
}

// Returns at once if `duration_ms` is not positive.
inline void sleep_ms(int64_t duration_ms) {
  std::this_thread::sleep_for(std::chrono::milliseconds(duration_ms));
}

inline double convert_to_seconds(int64_t nanoseconds) { return static_cast<double>(nanoseconds) * 1e-9; }
inline int64_t convert_to_nanoseconds(double seconds) { return static_cast<int64_t>(seconds * 1e9); }

// User and system time of all threads.
inline double get_cpu_seconds() { return convert_to_seconds(read_clock_ns(CLOCK_PROCESS_CPUTIME_ID)); }

}  // namespace syntick
