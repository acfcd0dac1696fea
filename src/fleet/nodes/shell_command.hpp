// Runs the operator's publish and route commands.
#pragma once

#include <functional>
#include <map>
#include <string>

namespace syntick {

inline constexpr int64_t kShellCommandTimeoutMs = 60'000;

struct ShellCommand {
  std::string description;  // for error messages
  std::string text;
  std::map<std::string, std::string> variables;
  int64_t timeout_ms = kShellCommandTimeoutMs;
  bool captures_output = false;  // otherwise its stdout is this process's stderr
  bool waits_for_background_jobs = false;
  bool may_use_terminal = true;  // for a prompt of ssh or sudo
  // Called repeatedly while the command runs. An exception from it ends the command.
  std::function<void()> on_wait{};
};

// Runs `command` with /bin/sh in a new process group, and returns the captured output. Throws if it fails or
// times out. The group is killed then, and also if this process dies, so that no part of it takes effect
// late.
std::string run_shell_command(const ShellCommand& command);

}  // namespace syntick
