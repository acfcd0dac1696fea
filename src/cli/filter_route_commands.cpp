// `syntick filter announce` and `withdraw`. They need no running filter, whatever its transport.

#include <filesystem>
#include <fstream>

#include <CLI/CLI.hpp>

#include "base/log.hpp"
#include "cli/commands.hpp"
#include "node/announcement_table.hpp"

namespace syntick {
namespace {

struct RouteArguments {
  std::string config_path = "/etc/syntick/filter.toml";
  bool is_restoration = false;

  std::string get_marker_path() const { return config_path + ".withdrawn"; }
};

void announce_filter(const RouteArguments& arguments) {
  const FilterAnnouncement announcement = read_filter_announcement(arguments.config_path);
  if (arguments.is_restoration && std::filesystem::exists(arguments.get_marker_path()))
    return log_info("not announced: the last request was `withdraw`");
  std::filesystem::remove(arguments.get_marker_path());
  for (const Address& address : announcement.addresses)
    AnnouncementTable(announcement.table_id).announce_address(address, "requested by `announce`");
}

// Also those that an earlier configuration has announced.
void withdraw_filter(const RouteArguments& arguments) {
  const AnnouncementTable table(read_filter_announcement(arguments.config_path).table_id);
  if (!std::ofstream(arguments.get_marker_path()))
    log_warning("cannot create {}, so `announce --restore` would undo this", arguments.get_marker_path());
  for (const Address& address : table.list_addresses())
    table.withdraw_address(address, "requested by `withdraw`");
}

}  // namespace

void add_filter_route_commands(CLI::App& filter) {
  const auto arguments = std::make_shared<RouteArguments>();
  CLI::App& announce = *filter.add_subcommand("announce", "Have this host's BGP speaker announce the filter");
  announce.add_flag("--restore", arguments->is_restoration, "Do nothing if the last request was `withdraw`");
  announce.callback([arguments] { announce_filter(*arguments); });
  CLI::App& withdraw = *filter.add_subcommand("withdraw", "Undo `announce`");
  withdraw.callback([arguments] { withdraw_filter(*arguments); });
  for (CLI::App* command : {&announce, &withdraw}) {
    command->add_option("--config", arguments->config_path, "The filter's configuration")
        ->type_name("FILE")
        ->capture_default_str();
  }
}

}  // namespace syntick
