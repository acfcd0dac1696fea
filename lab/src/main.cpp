#include <CLI/CLI.hpp>

int main(int argument_count, char** arguments) {
  CLI::App app("Router, load generators and simulated server for testing syntick", "syntick-lab");
  app.require_subcommand(1);
  CLI11_PARSE(app, argument_count, arguments);
}
