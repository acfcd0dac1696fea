// The options that only `syntick-dpdk filter` has.
#pragma once

#include <string>
#include <vector>

#include "filter/dpdk/eal.hpp"
#include "filter/dpdk/port.hpp"
#include "node/node_config.hpp"
#include "node/option_set.hpp"

namespace syntick {

struct DpdkOptions {
  EalConfig eal;
  PortConfig port;
  std::string interface_name;
  std::vector<int> cpus;

  void declare_options(OptionSet& options, const NodeConfig& config);
};

}  // namespace syntick
