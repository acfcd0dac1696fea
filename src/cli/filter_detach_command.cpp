#include "cli/commands.hpp"

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "filter/xdp/detach.hpp"

namespace syntick {

void add_filter_detach_command(CLI::App& filter) {
  struct Arguments {
    std::string interface_name;
    bool is_forced = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& detach = *filter.add_subcommand("detach", "Remove the XDP program that a stopped filter left");
  detach.add_option("--interface", arguments->interface_name, "Interface of the program")
      ->type_name("NAME")
      ->required();
  detach.add_flag("--force", arguments->is_forced, "Detach even if traffic for a service is then lost");
  detach.callback([arguments] {
    const bool was_attached =
        detach_filter_program(find_interface(arguments->interface_name), arguments->is_forced);
    fmt::print("{}: {}\n", arguments->interface_name, was_attached ? "detached" : "no program is attached");
  });
}

}  // namespace syntick
