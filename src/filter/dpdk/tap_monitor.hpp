// Follows the TAP device, its VLANs and their addresses while the filter runs.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/interface.hpp"
#include "base/netlink.hpp"
#include "filter/dpdk/port.hpp"
#include "filter/neighbours.hpp"
#include "node/worker_context.hpp"

namespace syntick {

class TapMonitor {
 public:
  struct Report {
    std::vector<Interface> links;  // the device and its VLANs
    std::optional<std::string> problem;
  };

  // Gives the device the MAC address and the MTU of `port`, and brings it up.
  TapMonitor(Interface tap, DpdkPort& port);

  void run_loop(WorkerContext& context);
  // Thread-safe.
  Report get_report() const;

 private:
  void copy_port_settings() const;
  Report follow_links();

  const Interface tap_;
  DpdkPort& port_;
  const MacAddress mac_address_;
  NetlinkSocket notifications_;
  NeighbourProbing neighbour_probing_;
  mutable std::mutex mutex_;
  Report report_;
};

}  // namespace syntick
