#include "fleet/nodes/shell_command.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <optional>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"

namespace syntick {
namespace {

constexpr size_t kMaxOutputSize = size_t{64} * 1024;

struct ShellStreams {
  int input = STDIN_FILENO;
  int output = STDERR_FILENO;
  bool is_foreground = false;
};

// Returns the id of the process and of its new group.
pid_t spawn_shell(std::string text, const std::map<std::string, std::string>& variables,
                  ShellStreams streams) {
  std::vector<std::string> assignments;
  for (const auto& [name, value] : variables) assignments.push_back(fmt::format("{}={}", name, value));
  std::vector<char*> environment;
  for (std::string& assignment : assignments) environment.push_back(assignment.data());
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!variables.contains(std::string(*entry, strcspn(*entry, "=")))) environment.push_back(*entry);
  }
  environment.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (streams.input != STDIN_FILENO) posix_spawn_file_actions_adddup2(&actions, streams.input, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, streams.output, STDOUT_FILENO);
  if (streams.is_foreground) posix_spawn_file_actions_addtcsetpgrp_np(&actions, STDIN_FILENO);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  char shell[] = "/bin/sh";
  char flag[] = "-c";
  char* const arguments[] = {shell, flag, text.data(), nullptr};
  pid_t process_id = 0;
  const int error = posix_spawn(&process_id, shell, &actions, &attributes, arguments, environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start /bin/sh");
  return process_id;
}

void kill_process_group(pid_t group_id) {
  kill(-group_id, SIGKILL);
  while (waitpid(-group_id, nullptr, 0) > 0) {
  }
}

// A shell that kills a process group if this process dies first, even by SIGKILL.
class ProcessGroupGuard {
 public:
  explicit ProcessGroupGuard(pid_t group_id) {
    int descriptors[2];
    check_system_call(pipe2(descriptors, O_CLOEXEC), "cannot create a pipe");
    const FileDescriptor read_end(descriptors[0]);
    write_end_ = FileDescriptor(descriptors[1]);
    process_id_ = spawn_shell(fmt::format("read -r line; kill -s KILL -- -{} 2>/dev/null", group_id), {},
                              {.input = read_end.get()});
  }
  ProcessGroupGuard(const ProcessGroupGuard&) = delete;
  ProcessGroupGuard& operator=(const ProcessGroupGuard&) = delete;
  ~ProcessGroupGuard() { kill_process_group(process_id_); }

 private:
  FileDescriptor write_end_;
  pid_t process_id_;
};

void reclaim_terminal() {
  const auto handler = std::signal(SIGTTOU, SIG_IGN);
  tcsetpgrp(STDIN_FILENO, getpgrp());
  std::signal(SIGTTOU, handler);
}

// Returns the shell's wait status.
int wait_for_command(const ShellCommand& command, pid_t shell_id) {
  const int64_t deadline_ms = get_monotonic_ms() + command.timeout_ms;
  int shell_status = 0;
  int status = 0;
  for (pid_t process_id = 0; process_id >= 0; process_id = waitpid(-shell_id, &status, WNOHANG)) {
    if (process_id == shell_id) {
      shell_status = status;
      if (status != 0 || !command.waits_for_background_jobs) break;
    }
    if (process_id != 0) continue;
    if (get_monotonic_ms() >= deadline_ms) {
      throw std::runtime_error(
          fmt::format("{} timed out after {} s", command.description, command.timeout_ms / 1000));
    }
    if (command.on_wait) command.on_wait();
    sleep_ms(5);
  }
  return shell_status;
}

}  // namespace

std::string run_shell_command(const ShellCommand& command) {
  // Orphans become this process's children, so that waitpid sees them.
  if (command.waits_for_background_jobs) prctl(PR_SET_CHILD_SUBREAPER, 1);
  ShellStreams streams{.is_foreground = command.may_use_terminal && tcgetpgrp(STDIN_FILENO) == getpgrp()};
  FileDescriptor output;
  if (command.captures_output) {
    output = FileDescriptor(check_system_call(memfd_create("output", MFD_CLOEXEC), "cannot create a memfd"));
    streams.output = output.get();
  }
  const absl::Cleanup restore_terminal = [&] {
    if (streams.is_foreground) reclaim_terminal();
  };
  const pid_t shell_id = spawn_shell(command.text, command.variables, streams);
  absl::Cleanup kill_command = [&] { kill_process_group(shell_id); };
  const ProcessGroupGuard guard(shell_id);
  const int status = wait_for_command(command, shell_id);
  if (WIFSIGNALED(status)) {
    // The terminal sent Ctrl-C to the command alone.
    if (streams.is_foreground && WTERMSIG(status) == SIGINT) {
      reclaim_terminal();
      std::raise(SIGINT);
    }
    throw std::runtime_error(
        fmt::format("{} was killed by signal {}", command.description, WTERMSIG(status)));
  }
  if (WEXITSTATUS(status) != 0) {
    throw std::runtime_error(
        fmt::format("{} exited with status {}", command.description, WEXITSTATUS(status)));
  }
  std::move(kill_command).Cancel();
  if (!command.captures_output) return "";
  std::string text(kMaxOutputSize, '\0');
  text.resize(check_system_call(pread(output.get(), text.data(), text.size(), 0),
                                "cannot read the output of {}", command.description));
  return text;
}

}  // namespace syntick
