// What makes a host unsupported, as far as its hook lists and its packets show it (docs/firewalls.md).
// Freestanding.
#pragma once

#include "server/abi/self_test_flow.hpp"

namespace syntick::server {

enum Obstacle : uint32_t {
  // A reconstructed SYN starts above these (bpf/firewall/lower_devices.hpp).
  kBridgeChain = 1,
  kBridgeNetfilter = 2,
  kLowerIngressChain = 4,
  // The rules have done this to a service's packet (bpf/observers/obstacles.hpp).
  kTransparentProxy = 8,
  kConntrackZone = 16,
  kSynProxy = 32,
  // NAT has forwarded a client of a port that it redirects for the self-test (bpf/completion/forwarding.hpp).
  kForwardedClient = 64,
};
inline constexpr uint32_t kDeviceObstacles = kBridgeChain | kBridgeNetfilter | kLowerIngressChain;

// The BPF programs write these, and the process clears them.
struct ServiceObservations {
  // Masks of Obstacle. One that a client has met limits the service's Policy at once (get_max_policy()).
  uint32_t client_obstacles;
  uint32_t self_test_obstacles;
  uint16_t translated_port;  // the latest to which destination NAT has applied

  SYNTICK_INLINE void add_obstacles(const Address& source, uint32_t obstacles) {
    uint32_t& mask =
        source == get_self_test_address(source.is_ipv4()) ? self_test_obstacles : client_obstacles;
    if ((mask & obstacles) != obstacles) mask |= obstacles;  // a race loses one until its next packet
  }
};

}  // namespace syntick::server
