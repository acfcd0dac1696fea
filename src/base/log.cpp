#include "base/log.hpp"

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

namespace syntick {

void configure_logging(const char* program_name) {
  spdlog::set_default_logger(spdlog::stderr_color_mt(program_name));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$: %v", spdlog::pattern_time_type::utc);
}

void write_log(LogLevel level, std::string_view message) {
  spdlog::log(level == LogLevel::kInfo ? spdlog::level::info : spdlog::level::warn, message);
}

}  // namespace syntick
