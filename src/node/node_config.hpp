// The options that every daemon has.
#pragma once

#include "base/services.hpp"
#include "keyring/source.hpp"
#include "node/option_set.hpp"

namespace syntick {

struct NodeConfig {
  KeyringSourceOptions keyring;
  ServiceSet services{};
  Endpoint admin_listen{};  // loopback unless configured
  uint32_t worker_count = 1;
};

// Declares --keyring and its HTTPS options, --service, --admin-listen and --workers.
void declare_node_options(OptionSet& options, NodeConfig& config);

}  // namespace syntick
