#include <sys/prctl.h>

#include "commands/application_command.hpp"
#include "commands/clients_command.hpp"
#include "commands/flood_command.hpp"
#include "commands/frame_flood_command.hpp"
#include "commands/gateway_command.hpp"
#include "commands/memif_gateway_command.hpp"
#include "commands/peer_trunk_command.hpp"
#include "commands/router_command.hpp"
#include "commands/socket_clients_command.hpp"
#include "node/daemon_command.hpp"
#include "node/program.hpp"
#include "server/server_command.hpp"

namespace syntick::lab {
namespace {

void add_commands(CLI::App& app) {
  add_application_command(app);
  add_clients_command(app);
  add_flood_command(app);
  add_frame_flood_command(app);
  add_gateway_command(app);
  add_memif_gateway_command(app);
  add_peer_trunk_command(app);
  add_router_command(app);
  add_server_command(app);
  add_socket_clients_command(app);
  add_check_command(app, get_daemon_formats());
}

}  // namespace
}  // namespace syntick::lab

int main(int argument_count, char** arguments) {
  // By default each sleep lasts 50 us longer, which the generators and the router would add to every hop.
  prctl(PR_SET_TIMERSLACK, 1000);
  return syntick::run_program("syntick-lab",
                              "Router, load generators and simulated server for testing syntick",
                              syntick::lab::add_commands, argument_count, arguments);
}
