// Identifies the connections that a process opens to its own host (self_test.hpp). Freestanding.
#pragma once

#include "packet/service_set.hpp"

namespace syntick::server {

// Each process of a network namespace uses one of these source ports.
inline constexpr uint16_t kFirstSelfTestPort = 1024;
inline constexpr uint16_t kSelfTestPortCount = 32;

// 198.19.255.253 or 2001:db8:fffd::1, from the ranges for benchmarks and documentation.
SYNTICK_INLINE Address get_self_test_address(bool is_ipv4) {
  if (is_ipv4) return {{0, 0, Address::kIpv4Marker, __builtin_bswap32(0xc613'fffd)}};
  return {{__builtin_bswap32(0x2001'0db8), __builtin_bswap32(0xfffd'0000), 0, __builtin_bswap32(1)}};
}

// True for the flows of every process, from the client to the server.
SYNTICK_INLINE bool is_self_test_flow(const Flow& flow) {
  return static_cast<uint16_t>(flow.source_port - kFirstSelfTestPort) < kSelfTestPortCount &&
         flow.source == get_self_test_address(flow.is_ipv4());
}

enum TableHook : uint8_t {
  kNatTableHook = 1,
  kMangleTableHook = 2,
  kRawTableHook = 8,
  kSynProxyHook = 16,
  kHostNatHook = 32,  // in the namespace of a container's host
};

struct SelfTestSettings {
  uint32_t sequences[kMaxServices];  // of each service's latest completion
  Endpoint listener;                 // where the application must listen for the current test's service
  bool sends_syn;             // the current test's completion is treated as a client's, so limits count it
  bool has_bridge_netfilter;  // on the interface, for that service's address family
  uint16_t source_port;
  bool ignores_clients;    // for `check --host`: every other packet passes untouched
  uint8_t table_hooks[2];  // by is_ipv4: the TableHook of those that the program has seen on the test's path
};

}  // namespace syntick::server
