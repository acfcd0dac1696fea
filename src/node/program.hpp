#pragma once

namespace CLI {
class App;
}

namespace syntick {

// The body of main: disables core dumps, directs the log to stderr, runs the subcommand of `add_commands`
// that the arguments select, and returns an ExitCode. A subcommand that has already reported its failure
// throws CLI::RuntimeError(code).
int run_program(const char* name, const char* description, void (*add_commands)(CLI::App&),
                int argument_count, char** arguments);

}  // namespace syntick
