#include "cli/explain_command.hpp"
#include "cli/filter_detach_command.hpp"
#include "cli/fleet_commands.hpp"
#include "cli/server_command.hpp"
#include "config/daemon_command.hpp"
#include "config/program.hpp"
#include "filter_daemon/filter_command.hpp"

namespace syntick {
namespace {

void add_commands(CLI::App& app) {
  add_filter_detach_command(add_filter_command(app));
  add_server_command(app);
  add_keys_command(app);
  add_status_command(app);
  add_insert_command(app);
  add_remove_command(app);
  add_explain_command(app);
  add_check_command(app);  // after the daemons
}

}  // namespace
}  // namespace syntick

int main(int argument_count, char** arguments) {
  return syntick::run_program("syntick", "Stateless inline SYN-flood filter", syntick::add_commands,
                              argument_count, arguments);
}
