// Keeps a service on cookies for as long as its SYN flood lasts. Otherwise a SYN would go to Linux whenever a
// half-open connection expires, and Linux soon discards the handshakes in a crowded queue.
#pragma once

#include "server/bpf/flood_abi.hpp"
#include "server/programs.hpp"

namespace syntick::server {

class FloodHolds {
 public:
  FloodHolds(const Programs& programs, FloodState& floods) : programs_(programs), floods_(floods) {}

  // The holds end unless this is called several times a second.
  void update_holds();

 private:
  struct Sample {
    int64_t time_ms = 0;
    int64_t syn_count = 0;
    int64_t handshake_count = 0;
  };

  Sample read_sample(uint32_t service_index) const;

  const Programs& programs_;
  FloodState& floods_;
  Sample samples_[kMaxServices];
};

}  // namespace syntick::server
