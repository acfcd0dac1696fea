#include "filter/command.hpp"
#include "keyring/wipe.hpp"
#include "node/daemon_command.hpp"
#include "node/program.hpp"

int main(int argument_count, char** arguments) {
  syntick::wipe_library_memory();
  const auto add_commands = [](CLI::App& app) {
    syntick::add_filter_command(app, {syntick::make_dpdk_transport});
    syntick::add_check_command(app, syntick::get_daemon_formats());
  };
  return syntick::run_program("syntick-dpdk", "Stateless inline SYN-flood filter on a DPDK port",
                              add_commands, argument_count, arguments);
}
