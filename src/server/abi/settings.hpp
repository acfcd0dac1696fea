// The memory that the server's BPF programs share with its process. Freestanding. Times are CLOCK_BOOTTIME in
// milliseconds, which no clock step moves.
#pragma once

#include "packet/ethernet.hpp"
#include "packet/traffic.hpp"
#include "responder/token_bucket.hpp"
#include "server/abi/interfaces.hpp"
#include "server/abi/obstacles.hpp"
#include "server/abi/routes.hpp"
#include "server/abi/self_test_flow.hpp"
#include "server/abi/stage.hpp"
#include "server/abi/state.hpp"

namespace syntick::server {

// What the host's checks allow for a service.
enum class Policy : int8_t {
  kForward = -1,  // NAT sends the service's packets to another server (forwarding.hpp)
  kStock,         // the service's packets may not be for a socket of this host
  kAcceptOnly,    // a cookie might not open a connection, so none is issued
  kIssueUnderFlood,
  kIssueAlways,
};

// For a nonzero mask of Obstacle. A filter's cookies still serve the clients that NAT does not forward.
SYNTICK_INLINE Policy get_max_policy(uint32_t obstacles) {
  return obstacles == kForwardedClient ? Policy::kAcceptOnly : Policy::kStock;
}

// By service index.
struct ServiceSettings {
  ServiceSet services;
  Endpoint public_endpoints[kMaxServices];  // of the first port: what clients connect to, and cookies cover
  Policy policies[kMaxServices];
  MacAddress mac_addresses[kMaxServices];  // of the macvlan that has the service's address, or 0
};

// The end of every release's Settings, where the next process reads it.
struct ServiceVersions {
  uint32_t version;  // its lowest bit selects the current ServiceSettings
  ServiceSettings settings[2];

  SYNTICK_INLINE const ServiceSettings& get_current() const { return settings[version & 1]; }
};

struct Settings {
  InterfaceTable interfaces;
  uint32_t jiffy_us;
  uint32_t cpu_count;
  bool is_in_container;       // an interface is a veth or netkit device that ends in another namespace
  int32_t host_namespace_id;  // of that namespace
  SelfTestSettings self_test;
  ServiceObservations observations[kMaxServices];
  ServiceVersions service_versions;
};

// What the steering program did with a service's packet, apart from the decisions of admission.
enum class Steering : uint8_t {
  kExistingSocket,
  kNoListener,
  kUnprotected,     // the service has Policy::kStock or kForward
  kLinuxHandshake,  // a SYN that Linux answers, or the completion of Linux's own cookie
  kSynAcceptQueueFull,
  kRequeued,
  kSegmentQueued,
  kSegmentQueueFull,
  kNotCompletion,
  kSynSubmitted,
  kFirewallDropped,
  kFirewallRejected,
  kRewritePaused,
  kOpenFailed,
};
inline constexpr uint32_t kSteeringCount = static_cast<uint32_t>(Steering::kOpenFailed) + 1;

// The metric label of each Steering.
inline constexpr const char* kSteeringNames[kSteeringCount] = {
    "existing_socket",  "no_listener",       "unprotected",        "linux_handshake", "syn_accept_queue_full",
    "requeued",         "segment_queued",    "segment_queue_full", "not_completion",  "syn_submitted",
    "firewall_dropped", "firewall_rejected", "rewrite_paused",     "open_failed"};

// One for each CPU, written only by it, and then one for the self-test.
struct alignas(64) CpuCounts {
  uint64_t steering[kSteeringCount];
  uint64_t outcomes[kOutcomeCount];
  uint64_t decisions[kReasonCount];
  uint64_t valid_completions;
  uint64_t invalid_completions;
  uint64_t cookie_connections;
  uint64_t linux_connections;
  uint64_t send_failures;
  TrafficCounts traffic;
};

}  // namespace syntick::server
