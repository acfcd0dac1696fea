// `syntick router`: the inventory's route commands for a Linux router with BIRD or FRR.

#include <ifaddrs.h>

#include <cstring>
#include <functional>
#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/endpoint.hpp"
#include "base/errors.hpp"
#include "base/system_call.hpp"
#include "cli/commands.hpp"
#include "router/blocks.hpp"

namespace syntick {
namespace {

using router::Blocks;

struct RouterFlags {
  std::string speaker = "bird";
  std::string config_directory;
  std::string socket_directory;
  std::string filter_interface = "filters";
  std::string server_interface = "servers";
  std::vector<std::string> addresses;

  Blocks make_blocks() const {
    const std::string sockets = socket_directory.empty() ? "/run/" + speaker : socket_directory;
    return {speaker == "bird" ? router::make_bird_speaker(sockets) : router::make_frr_speaker(sockets),
            config_directory.empty() ? "/etc/" + speaker : config_directory};
  }
};

Address load_address(const sockaddr& address) {
  SocketAddress copy;
  std::memcpy(copy.get(), &address,
              address.sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  return copy.to_endpoint().address;
}

bool is_on_link(const Address& address, const std::string& interface_name) {
  ifaddrs* first_entry = nullptr;
  check_system_call(getifaddrs(&first_entry), "cannot list the addresses");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> entries(first_entry, freeifaddrs);
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_name != interface_name || entry->ifa_netmask == nullptr) continue;
    const Address own = load_address(*entry->ifa_addr), mask = load_address(*entry->ifa_netmask);
    uint32_t difference = 0;
    for (size_t index = 0; index < std::size(mask.words); ++index)
      difference |= (own.words[index] ^ address.words[index]) & mask.words[index];
    if (difference == 0 && own.is_ipv4() == address.is_ipv4()) return true;
  }
  return false;
}

// Returns the filters. A management address would match no route, so its node would seem to be out of the
// path.
Blocks::Addresses classify_addresses(const RouterFlags& flags, Blocks::Addresses* servers = nullptr) {
  Blocks::Addresses filters;
  for (const std::string& text : flags.addresses) {
    const Address address = parse_address(text);
    if (is_on_link(address, flags.filter_interface)) {
      filters.insert(format_address(address));
    } else if (servers != nullptr && is_on_link(address, flags.server_interface)) {
      servers->insert(format_address(address));
    } else {
      throw std::runtime_error(fmt::format(
          "{} is not on this router's interface {}{}; set the node's route_address in the inventory, or name "
          "the interface with a flag",
          text, flags.filter_interface, servers != nullptr ? " or " + flags.server_interface : ""));
    }
  }
  return filters;
}

void print_states(const RouterFlags& flags) {
  Blocks::Addresses servers;
  const Blocks::Addresses filters = classify_addresses(flags, &servers);
  for (const auto& [address, state] : flags.make_blocks().read_states(filters, servers))
    fmt::print("{} {}\n", address, get_name(state));
}

}  // namespace

void add_router_command(CLI::App& app) {
  const auto flags = std::make_shared<RouterFlags>();
  CLI::App& command =
      *app.add_subcommand("router", "On a Linux router with BIRD or FRR: let filters into the path, or not");
  command.require_subcommand(1)->fallthrough();
  command.add_option("--speaker", flags->speaker, "The router's BGP speaker (default: bird)")
      ->check(CLI::IsMember({"bird", "frr"}));
  command
      .add_option("--config-directory", flags->config_directory, "Holds the blocks (default: /etc/SPEAKER)")
      ->type_name("DIRECTORY");
  command
      .add_option("--socket-directory", flags->socket_directory,
                  "Holds the speaker's control socket (default: /run/SPEAKER)")
      ->type_name("DIRECTORY");
  command
      .add_option("--filter-interface", flags->filter_interface, "Leads to the filters (default: filters)")
      ->type_name("NAME");
  command
      .add_option("--server-interface", flags->server_interface, "Leads to the servers (default: servers)")
      ->type_name("NAME");
  const auto add_action = [&](const char* name, const char* description, std::function<void()> run_action) {
    CLI::App& action = *command.add_subcommand(name, description)->callback(std::move(run_action));
    action.add_option("address", flags->addresses, "A node's end of its BGP session")->required();
  };
  add_action("insert", "Clear both blocks, and wait for the filters' routes",
             [flags] { flags->make_blocks().insert_filters(classify_addresses(*flags)); });
  add_action("remove", "Set the operator's block", [flags] {
    flags->make_blocks().block_filters(classify_addresses(*flags), RouteState::kRemoved);
  });
  add_action("eject", "Set the block of `syntick watch`", [flags] {
    flags->make_blocks().block_filters(classify_addresses(*flags), RouteState::kEjected);
  });
  add_action("restore", "Clear only the block of `eject`",
             [flags] { flags->make_blocks().restore_filters(classify_addresses(*flags)); });
  add_action("status", "Print each address and its state", [flags] { print_states(*flags); });
}

}  // namespace syntick
