// The options that every daemon has.
#pragma once

#include "config/option_set.hpp"
#include "packet/address.hpp"

namespace syntick {

struct NodeConfig {
  std::string keyring_source;
  ServiceSet services{};
  Endpoint admin_listen{};  // loopback unless configured
  uint32_t worker_count = 1;
};

// Declares --keyring, --service, --admin-listen and --workers.
void declare_node_options(OptionSet& options, NodeConfig& config);

}  // namespace syntick
