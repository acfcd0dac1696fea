// What `syntick server drain` shares with the process and the BPF programs. Freestanding.
#pragma once

#include "packet/bytes.hpp"

namespace syntick::server {

inline constexpr char kDrainMapName[] = "drain_state";

// Outlives the process. Unlike a firewall rule, it is neither lost by a reload nor saved across a reboot.
struct DrainState {
  uint32_t is_draining;  // only the commands write it

  // The process's report, which it renews during a drain.
  uint32_t has_peers;
  uint32_t controls_route;
  uint32_t announced_address_count;
  uint64_t session_count;
  int64_t report_time_ms;  // CLOCK_BOOTTIME, before the sessions were counted
};

}  // namespace syntick::server
