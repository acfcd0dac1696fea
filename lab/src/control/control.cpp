#include "control/control.hpp"

#include <unistd.h>

#include <array>

#include "base/json.hpp"
#include "tunnel/udp_socket.hpp"

namespace syntick::lab {
namespace {

nlohmann::json parse_command(const std::string& line) {
  auto command = nlohmann::json::parse(line, nullptr, false);
  if (!command.is_object() || !command["command"].is_string()) {
    throw std::runtime_error("expected a JSON object with a \"command\" string, got: " + line);
  }
  return command;
}

}  // namespace

std::optional<nlohmann::json> CommandReader::read_command(std::chrono::nanoseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!has_reached_end_ && buffer_.find('\n') == std::string::npos) {
    pollfd input{descriptor_, POLLIN, 0};
    wait_for_input({&input, 1}, deadline - std::chrono::steady_clock::now());
    if (input.revents == 0) return std::nullopt;
    std::array<char, 4096> chunk;
    const ssize_t size = read(descriptor_, chunk.data(), chunk.size());
    has_reached_end_ = size <= 0;
    if (size > 0) buffer_.append(chunk.data(), static_cast<size_t>(size));
  }
  if (buffer_.empty()) return std::nullopt;
  const std::string line = buffer_.substr(0, buffer_.find('\n'));
  buffer_.erase(0, line.size() + 1);
  return parse_command(line);
}

void write_event(std::string_view name, nlohmann::json fields) {
  fields["event"] = name;
  print_json_line(fields);
}

void serve_stats_commands(const std::function<nlohmann::json()>& read_counters) {
  for (CommandReader commands; !commands.is_closed();) {
    const std::optional<nlohmann::json> command = commands.read_command(std::chrono::hours(1));
    if (!command) continue;
    if (command->at("command") != "stats") throw std::runtime_error("unknown command " + command->dump());
    write_event("stats", {{"counters", read_counters()}});
  }
}

}  // namespace syntick::lab
