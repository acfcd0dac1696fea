// The options that every daemon has.
#pragma once

#include "base/services.hpp"
#include "keyring/source.hpp"
#include "node/option_set.hpp"

namespace syntick {

using ReloadHandler = std::function<void(const ServiceSet& services)>;

struct NodeConfig {
  KeyringSourceOptions keyring;
  ServiceSet services{};    // a reload changes it, so other threads than the main one need a copy
  Endpoint admin_listen{};  // loopback unless configured
  uint32_t worker_count = 1;
  // OptionSet::reload_file, with the indexes of unchanged services preserved.
  std::function<std::vector<std::string>(const ReloadHandler& apply)> reload_options;
};

// Declares --keyring and its HTTPS options, --service, --admin-listen and --workers.
void declare_node_options(OptionSet& options, NodeConfig& config);

}  // namespace syntick
