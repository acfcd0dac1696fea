#include "base/clock.hpp"

#include <fstream>
#include <string>

namespace syntick {

int64_t read_time_namespace_offset_ns(std::string_view clock_name) noexcept {
  std::ifstream file("/proc/self/timens_offsets");  // absent in a kernel without time namespaces
  std::string name;
  int64_t seconds = 0;
  int64_t nanoseconds = 0;
  while (file >> name >> seconds >> nanoseconds) {
    if (name == clock_name) return seconds * kNanosecondsPerSecond + nanoseconds;
  }
  return 0;
}

}  // namespace syntick
