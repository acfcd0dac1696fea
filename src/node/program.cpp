#include "node/program.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "base/errors.hpp"
#include "base/log.hpp"
#include "base/system_call.hpp"
#include "base/text.hpp"

namespace syntick {
namespace {

// The process holds keys. The limit alone is not enough: Linux ignores it when core_pattern is a pipe.
void disable_core_dumps() {
  const rlimit limit{0, 0};
  check_system_call(setrlimit(RLIMIT_CORE, &limit), "cannot set RLIMIT_CORE to 0");
  check_system_call(prctl(PR_SET_DUMPABLE, 0), "cannot clear PR_SET_DUMPABLE");
}

// Otherwise the first file that is opened, such as the master copy's lock file, would get the output.
void open_standard_descriptors() {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    if (fcntl(descriptor, F_GETFD) < 0) check_system_call(open("/dev/null", O_RDWR), "cannot open /dev/null");
  }
}

// For `word`, which `command` did not accept.
std::string describe_unknown_word(const CLI::App& command, const std::string& word) {
  std::vector<std::string> names;
  const bool is_option = word.starts_with('-');
  if (is_option) {
    for (const CLI::Option* option : command.get_options()) {
      if (option->nonpositional()) names.push_back(option->get_name());
    }
  } else {
    for (const CLI::App* subcommand : command.get_subcommands({})) names.push_back(subcommand->get_name());
  }
  if (names.empty()) return fmt::format("unexpected argument \"{}\"", word);
  const std::string name = word.substr(0, word.find('='));
  return fmt::format("unknown {} \"{}\"; {}", is_option ? "option" : "command", name,
                     suggest_name(name, {names.begin(), names.end()}));
}

void print_usage_error(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* command = &app;
  std::string command_line = app.get_name();
  while (command->remaining().empty() && !command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    command_line += " " + command->get_name();
  }
  // CLI11 would report a misspelled word only as a missing subcommand or option.
  const std::vector<std::string> unknown_words = command->remaining();
  if (unknown_words.empty() && command->get_require_subcommand_min() > 0) {
    std::cerr << app.help();
    return;
  }
  fmt::print(stderr, "{}: {}\nRun `{} --help` for the usage.\n", app.get_name(),
             unknown_words.empty() ? error.what() : describe_unknown_word(*command, unknown_words.front()),
             command_line);
}

int run_subcommand(CLI::App& app, int argument_count, char** arguments) {
  try {
    app.parse(argument_count, arguments);
    return kExitSuccess;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::Success& request) {  // --help or --version
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    print_usage_error(app, error);
    return kExitInvalidInput;
  }
}

}  // namespace

int run_program(const char* name, const char* description, void (*add_commands)(CLI::App&),
                int argument_count, char** arguments) try {
  open_standard_descriptors();
  disable_core_dumps();
  configure_logging(name);
  CLI::App app(description, name);
  app.set_version_flag("--version", fmt::format("{} {}", name, SYNTICK_VERSION));
  app.require_subcommand(1);
  app.get_formatter()->column_width(36);
  app.footer(
      "Exit status: 0 success, 1 the operation failed or was refused, 2 invalid argument or input file.");
  add_commands(app);
  return run_subcommand(app, argument_count, arguments);
} catch (const std::exception& error) {
  std::cerr << name << ": " << error.what() << '\n';
  return dynamic_cast<const InputError*>(&error) != nullptr ? kExitInvalidInput : kExitFailure;
}

}  // namespace syntick
