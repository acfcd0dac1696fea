#pragma once

#include <charconv>
#include <span>
#include <string>

#include <fmt/format.h>

namespace syntick {

inline std::string format_hex(std::span<const uint8_t> bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

// False unless `text` is exactly two hexadecimal digits for each of `bytes`.
inline bool parse_hex(std::string_view text, std::span<uint8_t> bytes) {
  if (text.size() != 2 * bytes.size()) return false;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const char* digits = text.data() + 2 * index;
    if (std::from_chars(digits, digits + 2, bytes[index], 16).ptr != digits + 2) return false;
  }
  return true;
}

}  // namespace syntick
