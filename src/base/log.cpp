#include "base/log.hpp"

#include <sys/stat.h>
#include <syslog.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

#include <spdlog/details/os.h>
#include <spdlog/sinks/ansicolor_sink.h>
#include <spdlog/spdlog.h>

#include "base/log_queue.hpp"

namespace syntick {
namespace {

bool is_logging_to_journal = false;
std::atomic<LogQueue*> log_queue = nullptr;

// Gets each line at spdlog's flush, under spdlog's lock.
ssize_t write_log_text(void* /*cookie*/, const char* text, size_t size) {
  if (LogQueue* queue = log_queue) {
    queue->add_text({text, size});
  } else {
    std::fwrite(text, 1, size, stderr);
  }
  return static_cast<ssize_t>(size);
}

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
  using Sink = spdlog::sinks::ansicolor_sink<spdlog::details::console_mutex>;
  FILE* stream = fopencookie(nullptr, "w",
                             {.read = nullptr, .write = write_log_text, .seek = nullptr, .close = nullptr});
  const bool has_colors = isatty(STDERR_FILENO) != 0 && spdlog::details::os::is_color_terminal();
  spdlog::set_default_logger(spdlog::create<Sink>(
      program_name, stream, has_colors ? spdlog::color_mode::always : spdlog::color_mode::never));
  spdlog::set_pattern(is_logging_to_journal ? "%v" : "%Y-%m-%dT%H:%M:%S.%eZ %^%l%$: %v",
                      spdlog::pattern_time_type::utc);
}

void start_log_thread() { log_queue = new LogQueue(); }

void write_log(LogLevel level, std::string_view message) {
  const bool is_info = level == LogLevel::kInfo;
  const std::string prefix =
      is_logging_to_journal ? fmt::format("<{}>", is_info ? LOG_INFO : LOG_WARNING) : "";
  spdlog::log(is_info ? spdlog::level::info : spdlog::level::warn, prefix + std::string(message));
}

}  // namespace syntick
