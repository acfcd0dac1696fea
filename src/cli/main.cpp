#include <CLI/CLI.hpp>

int main(int argument_count, char** arguments) {
  CLI::App app("Stateless inline SYN-flood filter", "syntick");
  app.require_subcommand(1);
  CLI11_PARSE(app, argument_count, arguments);
}
