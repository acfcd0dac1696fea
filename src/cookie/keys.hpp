// The slot keys that packet code uses at one instant. Freestanding: also compiled to BPF.
#pragma once

#include "cookie/siphash.hpp"

namespace syntick {

inline constexpr uint32_t kCookieFormatVersion = 1;
// A node validates the cookies of its own revision and of all earlier ones.
inline constexpr uint32_t kCookieRevision = 3;
inline constexpr uint32_t kMaxLiveSlots = 3;
inline constexpr uint32_t kMaxBaseKeys = 2;
inline constexpr uint32_t kMaxLiveKeys = kMaxLiveSlots * kMaxBaseKeys;

inline constexpr uint16_t kMinMssIpv4 = 536;
inline constexpr uint16_t kMinMssIpv6 = 1220;
inline constexpr uint16_t kIpv6MssReduction = 20;  // the larger IP header
inline constexpr uint16_t kMinFleetMss = kMinMssIpv6 + kIpv6MssReduction;
inline constexpr uint16_t kMaxFleetMss = 2047;  // 11 bits of the timestamp

// The options that a fleet can decline, for servers that have disabled them.
inline constexpr uint8_t kTimestampsOption = 1;
inline constexpr uint8_t kEcnOption = 2;
inline constexpr uint8_t kWindowScalingOption = 4;

// The fleet parameters that a SYN-ACK announces for the server.
struct ServerOptions {
  uint16_t mss;  // for IPv4, in [kMinFleetMss, kMaxFleetMss]
  uint16_t window;
  uint8_t window_scale;
  uint8_t disabled_options = 0;

  // Only the timestamp has a bit to remember ECN.
  SYNTICK_INLINE bool offers(uint8_t option) const {
    return (disabled_options & (option == kEcnOption ? kEcnOption | kTimestampsOption : option)) == 0;
  }
  SYNTICK_INLINE uint16_t get_mss(bool is_ipv4) const { return is_ipv4 ? mss : mss - kIpv6MssReduction; }
  bool operator==(const ServerOptions&) const = default;
};

struct SlotKey {
  SipKey hash_key;
  int64_t slot;
  ServerOptions server;
  uint8_t base_key_index;  // in the keyring's list of keys

  bool operator==(const SlotKey&) const = default;
};

// keys[0] issues cookies; all `count` validate, likeliest first. A node without a keyring has count 0.
struct LiveKeys {
  SlotKey keys[kMaxLiveKeys];
  uint32_t count;

  bool operator==(const LiveKeys&) const = default;
};

}  // namespace syntick
