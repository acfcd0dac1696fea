#pragma once

#include <cstdint>
#include <cstdio>
#include <cstdlib>

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer defines the name
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

namespace syntick::test {

inline void check_property(bool holds, const char* property) {
  if (holds) return;
  std::fprintf(stderr, "violated property: %s\n", property);
  std::abort();
}

}  // namespace syntick::test
