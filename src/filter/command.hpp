// The `filter` subcommand of `syntick` and of `syntick-dpdk`, which differ only in their transports.
#pragma once

#include <initializer_list>
#include <memory>

#include "filter/transport.hpp"

namespace CLI {
class App;
}

namespace syntick {

using TransportFactory = std::unique_ptr<FilterTransport> (*)();

std::unique_ptr<FilterTransport> make_dpdk_transport();
std::unique_ptr<FilterTransport> make_tunnel_transport();
std::unique_ptr<FilterTransport> make_xdp_transport();

// Returns the subcommand.
CLI::App& add_filter_command(CLI::App& app, std::initializer_list<TransportFactory> factories);

}  // namespace syntick
