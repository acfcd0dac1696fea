#include "fleet/shell_command.hpp"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <thread>

#include "base/clock.hpp"
#include "base/system_call.hpp"

namespace syntick {
namespace {

pid_t spawn_shell(std::string command) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  char shell[] = "/bin/sh";
  char flag[] = "-c";
  char* const arguments[] = {shell, flag, command.data(), nullptr};
  pid_t process_id = 0;
  const int error = posix_spawn(&process_id, shell, &actions, nullptr, arguments, environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start /bin/sh");
  return process_id;
}

}  // namespace

void run_shell_command(const std::string& description, const std::string& command,
                       const std::map<std::string, std::string>& variables) {
  for (const auto& [name, value] : variables) setenv(name.c_str(), value.c_str(), 1);
  const pid_t process_id = spawn_shell(command);
  const int64_t deadline_ms = get_monotonic_ms() + int64_t{kShellCommandTimeoutSeconds} * 1000;
  int status = 0;
  while (check_system_call(waitpid(process_id, &status, WNOHANG), "cannot wait for {}", description) == 0) {
    if (get_monotonic_ms() >= deadline_ms) {
      kill(process_id, SIGKILL);
      waitpid(process_id, &status, 0);
      throw std::runtime_error(
          fmt::format("{} timed out after {} s", description, kShellCommandTimeoutSeconds));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  if (WIFSIGNALED(status)) {
    throw std::runtime_error(fmt::format("{} was killed by signal {}", description, WTERMSIG(status)));
  }
  if (WEXITSTATUS(status) != 0) {
    throw std::runtime_error(fmt::format("{} exited with status {}", description, WEXITSTATUS(status)));
  }
}

}  // namespace syntick
