// Limits the SYNs of each CPU while a flood saturates one and an interface loses packets.
#pragma once

#include <map>
#include <optional>

#include "server/abi/floods.hpp"
#include "server/loader/programs.hpp"
#include "server/syn/syn_limit.hpp"

namespace syntick::server {

struct CpuTicks {
  uint64_t idle;
  uint64_t stolen;
};

class OverloadMonitor {
 public:
  OverloadMonitor(std::vector<Interface> interfaces, const Programs& programs, FloodState& floods);

  // The limit ends unless this is called several times a second.
  void update_limit();

 private:
  struct SynCounts {
    uint64_t admitted;
    uint64_t shed;
  };
  struct HostCounts {
    std::map<size_t, CpuTicks> ticks;  // by CPU
    uint64_t lost_packets;
  };

  std::vector<SynCounts> read_syn_counts() const;
  std::optional<HostCounts> read_host_counts() const;

  std::vector<Interface> interfaces_;
  const Programs& programs_;
  FloodState& floods_;
  int64_t time_ns_;
  std::vector<SynCounts> syn_counts_;      // by CPU
  std::optional<HostCounts> host_counts_;  // read only while there are many SYNs
  SynLimit limit_;
};

}  // namespace syntick::server
