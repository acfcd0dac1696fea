// The memory that the server's BPF programs share with its process. Freestanding. Times are CLOCK_BOOTTIME in
// milliseconds, which no clock step moves.
#pragma once

#include "admission/deferral.hpp"
#include "admission/replay_set.hpp"
#include "admission/token_bucket.hpp"
#include "packet/traffic.hpp"

namespace syntick::server {

// SharedState and the queue of Upcalls outlive the process: rename the map when either layout changes.
inline constexpr char kStateMapName[] = "state_v4";

// Covers a cookie's 200 s at 10,000 connections/s, twice a server's share of a reconnect storm.
inline constexpr uint32_t kReplayBucketCount = 1 << 16;
inline constexpr uint32_t kUpcallQueueSize = 4 << 20;

// The live keys from the end of the previous epoch. They change twice in a slot.
struct KeyEpoch {
  int64_t end_ms;
  LiveKeys keys;
};

// What the program needs to do without its process. After the last epoch the host is stock Linux.
struct KeyLease {
  static constexpr uint32_t kMaxEpochCount = 4096;  // 16 minutes of the shortest slots

  uint64_t epoch_count;
  int64_t issue_end_ms;  // earlier than the last epoch's end, after which Linux resets a cookie in flight
  KeyEpoch epochs[kMaxEpochCount];
};

// Also mapped by `syntick server detach`.
struct SharedState {
  uint64_t lease_version;     // its lowest bit selects the current lease; the process writes the other
  int64_t heartbeat_ms;       // when the process last read its queue
  int64_t drain_deadline_ms;  // until then, Linux answers every SYN
  uint64_t is_detached;
  SipKey hash_key;
  alignas(64) uint64_t accepted_count;
  alignas(64) KeyLease leases[2];
  alignas(64) ReplayBucket replay_buckets[kReplayBucketCount];
  uint32_t handshake_marks[1 << 16];  // fingerprints, direct-mapped
  HistoryEntry history[kHistorySize];
};

// What the host's checks allow for a service.
enum class Policy : uint8_t {
  kStock,       // a cookie would bypass the host's rules, or take a packet that is not for this host
  kAcceptOnly,  // a cookie might not open a connection, so none is issued
  kIssueUnderFlood,
  kIssueAlways,
};

// By service index.
struct ServiceSettings {
  ServiceSet services;
  Endpoint public_endpoints[kMaxServices];  // of the first port: what clients connect to, and cookies cover
  Policy policies[kMaxServices];
};

struct Settings {
  uint32_t interface_index;
  uint32_t link_header_size;
  uint32_t jiffy_us;
  uint32_t service_version;  // its lowest bit selects the current ServiceSettings
  ServiceSettings service_settings[2];
};

// The key of the longest-prefix map from a client's address to the interface by which replies leave.
struct RouteKey {
  uint32_t prefix_length;  // includes all of `is_ipv4`
  uint32_t is_ipv4;
  Address address;
};
inline constexpr uint32_t kMaxRouteCount = 1 << 16;

// Why a packet comes back to the steering program. It is kept in tc_index, above kTagBase: that field
// is 0 on the wire, or a class number from a lower device.
inline constexpr uint32_t kTagBase = 0xf900;
enum class Tag : uint8_t {
  kNone,
  // From the program, through the CPU's backlog.
  kRequeued,            // it followed one of these
  kSwapped,             // a completion, behind the RST that has removed its tuple's old socket
  kConfirm,             // a copy of a completion, which finds out whether it opened a connection
  kConfirmAndDeliver,   // the same, and the original was reduced to a bare ACK
  kConfirmLinuxCookie,  // the same for Linux's own cookie
  // From the process, as the last byte of a frame with a bare ACK.
  kResubmit,
  kDeliver,  // to Linux, which resets it unless it has a connection after all
  kProbe,    // send a keepalive on the tuple's connection
  kReplace,  // discard that connection
};

struct Upcall {
  Deferral deferral;
  int64_t time_ms;
};

// What the steering program did with a service's packet, apart from the decisions of admission.
enum class Steering : uint8_t {
  kExistingSocket,
  kNoListener,
  kUnprotected,     // the service has Policy::kStock, or the lease has ended
  kLinuxHandshake,  // a SYN that Linux answers, or the completion of Linux's own cookie
  kSynAcceptQueueFull,
  kRequeued,
  kSegmentQueued,
  kSegmentQueueFull,
  kNotCompletion,
  kOpenFailed,
};
inline constexpr uint32_t kSteeringCount = static_cast<uint32_t>(Steering::kOpenFailed) + 1;

// The metric label of each Steering.
inline constexpr const char* kSteeringNames[kSteeringCount] = {
    "existing_socket", "no_listener",    "unprotected",        "linux_handshake", "syn_accept_queue_full",
    "requeued",        "segment_queued", "segment_queue_full", "not_completion",  "open_failed"};

struct ServiceCounts {
  uint64_t packets;
  uint64_t assigned;  // completions that were given to a listener
  uint64_t accepted;  // and became connections
};

// One for each CPU, written only by it.
struct alignas(64) CpuCounts {
  uint64_t steering[kSteeringCount];
  uint64_t outcomes[kOutcomeCount];
  uint64_t decisions[kReasonCount];
  uint64_t valid_completions;
  uint64_t invalid_completions;
  uint64_t cookie_connections;
  uint64_t linux_connections;
  uint64_t send_failures;
  ServiceCounts services[kMaxServices];
  TrafficCounts traffic;
};

}  // namespace syntick::server
