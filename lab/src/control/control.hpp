// The control channel of lab programs: JSON lines, commands on stdin and events on stdout.
#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

namespace syntick::lab {

class CommandReader {
 public:
  explicit CommandReader(int descriptor = 0) : descriptor_(descriptor) {}

  // The next command, or nothing if `timeout` expires or the input is closed. Throws std::runtime_error for
  // a line that is not a JSON object with a "command" string.
  std::optional<nlohmann::json> read_command(std::chrono::nanoseconds timeout);
  // True once the input has ended and every command has been returned.
  bool is_closed() const { return has_reached_end_ && buffer_.empty(); }

 private:
  int descriptor_;
  std::string buffer_;
  bool has_reached_end_ = false;
};

// Prints `fields` and "event": `name` as one line, and flushes it. Thread-safe.
void write_event(std::string_view name, nlohmann::json fields = nlohmann::json::object());

// Answers each "stats" command with a "stats" event that has `read_counters()`, until stdin ends.
void serve_stats_commands(const std::function<nlohmann::json()>& read_counters);

}  // namespace syntick::lab
