// The kernel backend of `syntick server`: the BPF programs of one interface and the workers behind them.
#pragma once

#include <string>

#include "config/node_config.hpp"
#include "server/admission.hpp"

namespace syntick::kernel {

struct BackendConfig {
  NodeConfig node;
  std::string interface_name;
  AdmissionConfig admission;
};

// Checks the host, then serves until a signal or `syntick server detach` stops the node. The BPF programs
// stay attached after a signal.
void run_backend(BackendConfig config);

}  // namespace syntick::kernel
