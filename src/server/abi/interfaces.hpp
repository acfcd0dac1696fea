// The interfaces that deliver the services' packets. Freestanding.
#pragma once

#include "packet/bytes.hpp"

namespace syntick::server {

inline constexpr uint32_t kMaxInterfaceCount = 8;

// In the order of the configuration.
struct InterfaceTable {
  uint32_t indexes[kMaxInterfaceCount];  // 0 after the last
  uint8_t link_header_sizes[kMaxInterfaceCount];

  // kMaxInterfaceCount if it is absent.
  SYNTICK_INLINE uint32_t find_position(uint32_t interface_index) const {
    uint32_t position = 0;
    while (position < kMaxInterfaceCount && indexes[position] != interface_index) ++position;
    return position;
  }
  SYNTICK_INLINE bool contains(uint32_t interface_index) const {
    return interface_index != 0 && find_position(interface_index) < kMaxInterfaceCount;
  }
};

// In Deferral::Origin, after the Ethernet header. It is 0 in those of release 0.3.
inline constexpr uint32_t kOriginInterfaceOffset = 16;

// Follows the frame that the process submits. The IP layer discards it as padding.
struct InjectionTrailer {
  uint32_t interface_index;
  uint32_t stage;
};

}  // namespace syntick::server
