// The memory that the process shares with the BPF programs through which it observes its host. Unlike the
// steering program, these end with the process. Freestanding.
#pragma once

#include "packet/service_set.hpp"

namespace syntick::server {

// Where a service's handshakes have arrived since the process last cleared this.
struct Arrivals {
  uint32_t has_own_arrival;  // on the server's interface
  uint32_t other_interface_index;
  Address other_source;  // of the first handshake on that interface
};

struct BypassState {
  uint32_t interface_index;
  ServiceSet services;
  Arrivals arrivals[kMaxServices];
};

}  // namespace syntick::server
