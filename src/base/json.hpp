#pragma once

#include <cstdio>
#include <string>

#include <nlohmann/json.hpp>

namespace syntick {

// One line. Invalid UTF-8, which a path or an error message can contain, is replaced and does not throw.
inline std::string format_json_line(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

inline void print_json_line(const nlohmann::json& value) {
  std::fputs(format_json_line(value).c_str(), stdout);
  std::fflush(stdout);
}

}  // namespace syntick
