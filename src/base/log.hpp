// The log, for the control plane. spdlog is included only by log.cpp, because each file that includes it
// takes seconds longer to compile.
#pragma once

#include <string_view>
#include <utility>

#include <fmt/core.h>

namespace syntick {

enum class LogLevel { kInfo, kWarning };

// Directs the log to stderr. A line starts with its UTC time and level or, under journald, with its priority.
void configure_logging(const char* program_name);

// From now on, a blocked stderr delays or drops lines instead of blocking their threads. For daemons: call it
// once, with the signal mask and the capabilities that the log's thread is to have.
void start_log_thread();

void write_log(LogLevel level, std::string_view message);

template <class... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kInfo, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <class... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kWarning, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace syntick
