#include "config/program.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "base/errors.hpp"
#include "base/log.hpp"
#include "base/system_call.hpp"

namespace syntick {
namespace {

// The process holds keys. The limit alone is not enough: Linux ignores it when core_pattern is a pipe.
void disable_core_dumps() {
  const rlimit limit{0, 0};
  check_system_call(setrlimit(RLIMIT_CORE, &limit), "cannot set RLIMIT_CORE to 0");
  check_system_call(prctl(PR_SET_DUMPABLE, 0), "cannot clear PR_SET_DUMPABLE");
}

int run_subcommand(CLI::App& app, int argument_count, char** arguments) {
  try {
    app.parse(argument_count, arguments);
    return kExitSuccess;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (argument_count == 1) {
      std::cerr << app.help();
      return kExitInvalidInput;
    }
    // CLI11 would report a misspelled word only as a missing subcommand or option.
    if (error.get_exit_code() != 0 && app.remaining_size(true) > 0) {
      app.exit(CLI::ExtrasError(app.remaining_for_passthrough(true)));
      return kExitInvalidInput;
    }
    return app.exit(error) == 0 ? kExitSuccess : kExitInvalidInput;
  }
}

}  // namespace

int run_program(const char* name, const char* description, void (*add_commands)(CLI::App&),
                int argument_count, char** arguments) try {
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
