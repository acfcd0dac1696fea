// `syntick server`: the BPF programs of one network namespace, and the process that supplies them.
#pragma once

#include <string>
#include <vector>

#include "directory/config.hpp"
#include "node/host_check.hpp"
#include "server/host/requirements.hpp"

namespace syntick::server {

struct ServerConfig {
  NodeConfig node;
  directory::DirectoryConfig directory;
  std::vector<std::string> interface_names;
  // Empty, or one for each service in order: its first port as clients address it, ahead of destination NAT.
  std::vector<Endpoint> public_endpoints;
  bool is_always_issuing = false;
  // Multiplies a core's flood capacity, but attaching resets most drivers' queues. Turn it on where a server
  // must withstand a flood without a filter (journal/server-xdp.md).
  bool uses_xdp = false;
  uint32_t announcement_table_id = 0;
};

// Throws InputError unless `config.public_endpoints` fits the services.
void validate_public_endpoints(const ServerConfig& config);

std::shared_ptr<ServiceConfig> make_service_config(const ServerConfig& config);

// What would prevent a start or readiness. It affects no client, and leaves nothing attached.
HostCheck check_server_host(const ServerConfig& config);

// Checks the host, then serves until a signal or `syntick server detach` stops the node. The BPF programs
// stay attached after a signal. Services that the attached program has keep their indexes in `config`.
void run_server(ServerConfig& config);

}  // namespace syntick::server
