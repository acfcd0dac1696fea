// Reads a test's settings from the environment.
#pragma once

#include <gtest/gtest.h>
#include <sys/prctl.h>

#include <cstdlib>

namespace syntick::simulation {

// Sanitizers multiply time and memory, and more seeds add no code paths for them.
#ifdef SYNTICK_HAS_SANITIZERS
inline constexpr bool kIsSanitized = true;
#else
inline constexpr bool kIsSanitized = false;
#endif

inline const char* get_setting(const char* name, const char* default_value) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no other thread exists
  return value != nullptr ? value : default_value;
}

// SYNTICK_SEEDS is a number, or a range such as 100-399.
inline auto get_seeds(const char* default_seeds) {
  const char* text = get_setting("SYNTICK_SEEDS", default_seeds);
  char* end = nullptr;
  const uint64_t first = std::strtoull(text, &end, 10);
  const uint64_t last = *end == '-' ? std::strtoull(end + 1, nullptr, 10) : first;
  return testing::Range(first, last + 1);
}

class SeededTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Huge pages would add 4 MiB to each of hundreds of nearly empty connection tables.
  SeededTest() { prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); }
};

}  // namespace syntick::simulation
