#include "fleet/nodes/denials.hpp"

#include <vector>

#include <fmt/format.h>

namespace syntick {

std::string describe_denials(const Denials<uint64_t>& counts) {
  constexpr Denials<const char*> kDescriptions = {"screened segments", "SYNs beyond their source's limit",
                                                  "SYNs of blocked sources", "packets to other ports"};
  std::vector<std::string> parts;
  for (size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] != 0) parts.push_back(fmt::format("{} {}", counts[index], kDescriptions[index]));
  }
  return parts.empty() ? "none" : fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace syntick
