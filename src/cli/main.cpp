#include "cli/commands.hpp"
#include "filter/command.hpp"
#include "fleet/nodes/inventory.hpp"
#include "keyring/file.hpp"
#include "keyring/wipe.hpp"
#include "node/daemon_command.hpp"
#include "node/program.hpp"

namespace syntick {
namespace {

std::vector<FileFormat> get_file_formats() {
  std::vector<FileFormat> formats = get_daemon_formats();
  formats.push_back({.role = "inventory",
                     .description = "inventory",
                     .has_key = [](std::string_view key) { return key == "node"; },
                     .load_file = [](const std::string& path) { read_inventory(path); }});
  formats.push_back({.role = "keyring",
                     .description = "keyring",
                     .has_key = [](std::string_view key) { return key == "fleet_id" || key == "key"; },
                     .load_file = read_keyring_file});
  return formats;
}

void add_commands(CLI::App& app) {
  CLI::App& filter = add_filter_command(app, {make_tunnel_transport, make_xdp_transport});
  add_filter_detach_command(filter);
  add_filter_route_commands(filter);
  add_server_command(app);
  add_reload_command(app);
  add_keys_command(app);
  add_status_command(app);
  add_insert_command(app);
  add_remove_command(app);
  add_watch_command(app);
  add_floods_command(app);
  add_capture_command(app);
  add_router_command(app);
  add_explain_command(app);
  add_check_command(app, get_file_formats());
}

}  // namespace
}  // namespace syntick

int main(int argument_count, char** arguments) {
  syntick::wipe_library_memory();
  return syntick::run_program("syntick", "Stateless inline SYN-flood filter", syntick::add_commands,
                              argument_count, arguments);
}
