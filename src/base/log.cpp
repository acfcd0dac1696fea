#include "base/log.hpp"

#include <sys/stat.h>
#include <syslog.h>
#include <unistd.h>

#include <cstdlib>

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

namespace syntick {
namespace {

bool is_logging_to_journal = false;

// The variable alone is not enough: a service's children inherit it even if their stderr is redirected.
bool is_stderr_journal_stream() {
  const char* stream = std::getenv("JOURNAL_STREAM");
  struct stat status{};
  return stream != nullptr && fstat(STDERR_FILENO, &status) == 0 &&
         fmt::format("{}:{}", status.st_dev, status.st_ino) == stream;
}

}  // namespace

void configure_logging(const char* program_name) {
  is_logging_to_journal = is_stderr_journal_stream();
  spdlog::set_default_logger(spdlog::stderr_color_mt(program_name));
  spdlog::set_pattern(is_logging_to_journal ? "%v" : "%Y-%m-%dT%H:%M:%S.%eZ %^%l%$: %v",
                      spdlog::pattern_time_type::utc);
}

void write_log(LogLevel level, std::string_view message) {
  const bool is_info = level == LogLevel::kInfo;
  const std::string prefix =
      is_logging_to_journal ? fmt::format("<{}>", is_info ? LOG_INFO : LOG_WARNING) : "";
  spdlog::log(is_info ? spdlog::level::info : spdlog::level::warn, prefix + std::string(message));
}

}  // namespace syntick
