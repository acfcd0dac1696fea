// The data that the server's BPF programs exchange with its process. Freestanding.
// Queues and SharedState outlive the process: rename kStateMapName whenever one of their layouts changes.
#pragma once

#include "cookie/siphash.hpp"
#include "packet/service_set.hpp"

namespace syntick::kernel {

inline constexpr char kStateMapName[] = "state_v3";

// Fixed, so that a flow keeps its worker and its queued segments across a restart.
inline constexpr uint32_t kAdmissionWorkerCount = 4;
inline constexpr uint32_t kMaxSynWorkers = 256;

// Indexes in the map of ring buffers. A worker's queue is at the first of its kind plus the worker's index.
inline constexpr uint32_t kFirstResultQueue = 0;
inline constexpr uint32_t kFirstSegmentQueue = kFirstResultQueue + kAdmissionWorkerCount;
inline constexpr uint32_t kFirstSynQueue = kFirstSegmentQueue + kAdmissionWorkerCount;
inline constexpr uint32_t kMaxQueueCount = kFirstSynQueue + kMaxSynWorkers;

// For SYNs and segments. A full SYN queue drains in tens of milliseconds, so overload is shed, not delayed.
inline constexpr uint32_t kFrameQueueSize = 2 << 20;
inline constexpr uint32_t kResultQueueSize = 256 << 10;
// Covers a GRO aggregate of a first flight; a per-CPU map value is limited to 32 KiB.
inline constexpr uint32_t kMaxFrameSize = 32'000;
// Covers a cookie's 200 s at 10,000 connections/s, twice a server's share of a reconnect storm.
inline constexpr uint32_t kReplayCapacity = 1 << 22;

struct Settings {
  ServiceSet services;
  uint32_t interface_index;
  uint32_t syn_worker_count;
};

// Set while a queue's reader polls it. Waking the reader costs an interrupt, which is as expensive as all
// other work on a packet.
struct alignas(64) PollingFlag {
  uint32_t is_set;
};

// Memory-mapped by the process and by `syntick server detach`. Times are CLOCK_MONOTONIC.
struct SharedState {
  uint64_t drain_deadline_ns;  // until then, Linux answers SYNs
  uint64_t heartbeat_ns;       // when the process could last validate completions
  uint64_t opened_count;
  uint64_t is_detached;
  SipKey replay_hash_key;
  PollingFlag polling[kMaxQueueCount];
  uint64_t replay_entries[kReplayCapacity];
};

enum class SocketKind : uint8_t { kNone, kRequest, kTimeWait, kFull };

// The socket on a segment's tuple when the segment arrived.
struct SocketSnapshot {
  uint32_t receive_next;
  uint32_t send_unacknowledged;
  // The end of the queued data. On a fast path an ACK can arrive before Linux has advanced SND.NXT.
  uint32_t send_limit;
  uint32_t acknowledgement_slack;  // how far below send_unacknowledged a delayed segment may acknowledge
  SocketKind kind;
  // For kFull only.
  bool has_timestamps = false;
  uint32_t timestamp_value = 0;
  uint32_t timestamp_echo = 0;
  uint32_t idle_jiffies = 0;  // since the last in-window segment
};

// Precedes each Ethernet frame in the SYN and segment queues.
struct FrameHeader {
  SocketSnapshot socket{};
  uint64_t opened_count = 0;  // of SharedState, before the snapshot was taken
  bool is_retry = false;
  bool is_in_window = false;  // queued only to stay behind its connection's earlier segments
};

// What the process asks for when it injects a frame.
enum class Operation : uint8_t {
  kDeliver,  // give the segment to Linux, which resets it if it has no connection
  kRetry,    // steer the segment again, because its snapshot may be stale
  kOpen,     // create the connection
  kConfirm,  // internal: follows each kOpen and reports whether the connection was created
};

// The kernel's struct bpf_tcp_req_attrs.
struct ConnectionAttributes {
  uint32_t timestamp_value;
  uint32_t timestamp_echo;
  uint16_t client_mss;
  uint8_t server_window_scale;
  uint8_t client_window_scale;
  uint8_t has_ecn;
  uint8_t has_window_scale;
  uint8_t sack_permitted;
  uint8_t has_timestamps;
  uint8_t reserved[4];
};

// Follows the IP packet in an injected frame, where the IP layer discards it as padding.
struct Command {
  ConnectionAttributes attributes;  // kOpen only
  Operation operation;
};

// An entry of the result queue: this completion has opened a connection, or met a full accept queue.
struct OpenResult {
  static constexpr uint64_t kRefused = 0;

  Flow flow;
  uint32_t sequence;
  uint32_t acknowledgement;
  uint64_t opened_count;  // of SharedState, with this connection; kRefused if there is none
};

// What the steering program did with a service's packet.
enum class Steering : uint8_t {
  kExistingSocket,
  kNoListener,
  kLinuxHandshake,  // a SYN while draining, or the completion of a Linux SYN cookie
  kSynQueued,
  kSynQueueFull,
  kSynAcceptQueueFull,
  kSegmentQueued,
  kSegmentQueueFull,
  kNotCompletion,
  kOpenFailed,
};
inline constexpr uint32_t kSteeringCount = static_cast<uint32_t>(Steering::kOpenFailed) + 1;

// The metric label of each Steering.
inline constexpr const char* kSteeringNames[kSteeringCount] = {
    "existing_socket",       "no_listener",    "linux_handshake",    "syn_queued",     "syn_queue_full",
    "syn_accept_queue_full", "segment_queued", "segment_queue_full", "not_completion", "open_failed"};

}  // namespace syntick::kernel
