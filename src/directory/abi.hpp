// The memory that the directory's BPF code shares with the process. Freestanding. Times are CLOCK_MONOTONIC.
#pragma once

#include "directory/table.hpp"
#include "packet/ethernet.hpp"

namespace syntick::directory {

inline constexpr uint32_t kMaxTableSizeMib = 1024;
inline constexpr uint32_t kMaxServiceInterfaceCount = 64;

inline constexpr uint32_t kArbiterSlotCount = 1024;

// Names a server throughout the fleet. It is random, not 0, and lasts as long as the server's maps.
using ServerId = uint32_t;
inline constexpr ServerId kMaxServerId = (1 << 24) - 1;

// What a forwarded packet has after its IP and UDP headers: a ServerId, a ForwardingKind, and the tag.
inline constexpr uint32_t kTunnelHeaderSize = 12;
SYNTICK_INLINE uint32_t get_tunnel_overhead(bool is_ipv4) {
  return (is_ipv4 ? 20 : 40) + 8 + kTunnelHeaderSize;
}

enum class ForwardingKind : uint8_t {
  kMoved = 1,    // the receiver has claimed the session
  kHandoff = 2,  // the receiver is to open it
  kQuery = 3,    // the receiver is its arbiter; the id is the sender's
  kAnswer = 4,   // a query on its way back; the id is that of the server that may open it
};

struct PeerRoute {
  Endpoint endpoint;  // port 0 if this Owner is unused
  Address local_address;
  SipKey tunnel_key;
  uint32_t interface_index;  // 0 until its feed has been read
  uint16_t mtu;
  bool is_current;
  bool is_silent;
  ServerId server_id;
  int64_t query_time_ms;  // of the oldest query since its last answer, or 0; BPF programs write it
};

struct DirectoryState {
  uint32_t is_enabled;
  uint32_t bucket_mask;
  SipKey hash_key;
  int64_t complete_until_ms;  // see FeedSubscriber
  int64_t current_until_ms;

  uint32_t port;
  SipKey tunnel_keys[2];  // the present one, and the previous one or its copy
  uint64_t
      tunnel_key_origin;  // the Fingerprint of the base key that was active when the present one was made
  uint32_t service_interface_indexes[kMaxServiceInterfaceCount];
  MacAddress service_mac_address;  // of the first

  ServerId server_id;
  uint16_t arbiters[kArbiterSlotCount];  // Owners, by a hash of the cookie
  uint32_t handoff_count;
  uint16_t handoff_owners[kOwnerCount];
  PeerRoute routes[kOwnerCount];

  // BPF programs write these.
  uint64_t lost_opening_count;
};

// A completion that this server has opened or holds.
struct Opening {
  Flow flow;
  uint32_t reserved;
  int64_t time_ms;
};

// A handshake that has kept Linux's own sequence number, so that no filter can validate its completion. It
// shares the ring of Openings, and has another size.
struct LinuxHandshake {
  Flow flow;          // from the client
  uint32_t sequence;  // that the SYN-ACK acknowledges

#ifndef __bpf__
  bool operator==(const LinuxHandshake&) const = default;
#endif
};

static_assert(sizeof(LinuxHandshake) != sizeof(Opening));

enum class PacketEvent : uint8_t {
  kForwarded,
  kHandedOff,
  kReceived,
  kQueried,
  kAnswered,
  kUnarbitrated,
  kSplit,
  kAwaitingFeeds,
  kNotOwner,
  kBadTag,
  kTooBig,
  kFailed,
};
inline constexpr uint32_t kPacketEventCount = static_cast<uint32_t>(PacketEvent::kFailed) + 1;

// The metric label of each PacketEvent.
inline constexpr const char* kPacketEventNames[kPacketEventCount] = {
    "forwarded", "handed_off",     "received",  "queried", "answered", "unarbitrated",
    "split",     "awaiting_feeds", "not_owner", "bad_tag", "too_big",  "failed"};

}  // namespace syntick::directory
