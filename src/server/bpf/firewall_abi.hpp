// What the firewall's part of the BPF programs shares with the process. Freestanding.
#pragma once

#include "packet/address.hpp"

namespace syntick::server {

inline constexpr uint32_t kLoopbackIndex = 1;

// The keys of the map of sentinel ports (server/sentinel.hpp). Its values are uint32_t, and 0 for none.
enum SentinelKind : uint32_t { kPlainSentinel, kTransparentSentinel, kSentinelKindCount };
inline constexpr char kSentinelMapName[] = "sentinel_ports";

// Has the index of the service interface. libbpf binds it to every program.
#define SYNTICK_OWNER_SECTION ".rodata.owner"

// A socket that must yield its tuple to a new handshake, and that an RST did not remove.
struct StaleSocket {
  Flow flow;        // from the client to the socket
  int64_t time_ms;  // CLOCK_BOOTTIME
};

}  // namespace syntick::server
