// The kernel backend of `syntick server`: the BPF programs of one interface and the workers behind them.
#pragma once

#include <string>

#include "admission/admission.hpp"
#include "node/node_config.hpp"

namespace syntick::kernel {

// Up to four, which answer four times a server's share of a flood, on at most half of the process's CPUs.
uint32_t get_default_syn_worker_count();

struct BackendConfig {
  NodeConfig node;
  std::string interface_name;
  AdmissionConfig admission;
};

// Checks the host, then serves until a signal or `syntick server detach` stops the node. The BPF programs
// stay attached after a signal.
void run_backend(BackendConfig config);

}  // namespace syntick::kernel
