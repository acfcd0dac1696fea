// Runs the operator's publish and route commands.
#pragma once

#include <map>
#include <string>

namespace syntick {

inline constexpr int kShellCommandTimeoutSeconds = 60;

// Runs `command` with /bin/sh, with `variables` in its environment and its output on stderr. Throws, naming
// `description`, if it fails or times out.
void run_shell_command(const std::string& description, const std::string& command,
                       const std::map<std::string, std::string>& variables);

}  // namespace syntick
