// What the server's BPF programs and its process know about floods. Freestanding.
#pragma once

#include "packet/ethernet.hpp"
#include "packet/service_set.hpp"
#include "server/abi/interfaces.hpp"

namespace syntick::server {

struct ServiceFlood {
  uint64_t refusal_end;  // in jiffies; shortly after a listener was last found full
};

// A bit for each hash of a client's address and port.
struct TupleBitmap {
  static constexpr uint32_t kHashBitCount = 20;
  static constexpr uint32_t kBitCount = 1 << kHashBitCount;

  // Unkeyed, since a collision costs only a socket lookup.
  static SYNTICK_INLINE uint32_t get_index(uint32_t last_address_word, uint16_t port) {
    constexpr uint32_t kMultiplier = 0x9e37'79b1;
    return (last_address_word * kMultiplier + port) * kMultiplier >> (32 - kHashBitCount);
  }

  uint64_t words[kBitCount / 64];
};

// Holds the position of an XDP program's interface in the InterfaceTable.
#define SYNTICK_XDP_POSITION_SECTION ".rodata.position"

enum class XdpResult : uint8_t { kAnswered, kDropped };
inline constexpr uint32_t kXdpResultCount = 2;
inline constexpr const char* kXdpResultNames[kXdpResultCount] = {"answered", "dropped"};

struct FloodState {
  // In jiffies. The tc program extends them, and the XDP program reads no frame once both have passed.
  uint64_t syn_flood_end;
  uint64_t segment_flood_end;
  uint64_t reply_interval_ns;                    // of each CPU, on average; 0 unless SYNs are shed
  uint64_t shedding_end_ns;                      // on CLOCK_MONOTONIC
  MacAddress mac_addresses[kMaxInterfaceCount];  // zero while that XDP program must pass every frame
  uint32_t tracks_tuples;
  uint32_t tuple_version;  // its lowest bit selects the bitmap in use; the process rebuilds the other
  alignas(64) ServiceFlood services[kMaxServices];
  TupleBitmap used_tuples[2];  // those that may have a socket
};

}  // namespace syntick::server
