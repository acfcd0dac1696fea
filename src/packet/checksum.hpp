// The Internet checksum (RFC 1071). Freestanding: also compiled to BPF.
// The sum is independent of byte order, so words are added as loaded and the result is stored as it is.
#pragma once

#include "packet/address.hpp"

namespace syntick {

inline constexpr uint8_t kProtocolTcp = 6;

SYNTICK_INLINE uint64_t sum_bytes(const uint8_t* data, uint32_t size) {
  uint64_t sum = 0;
  uint32_t offset = 0;
  for (; offset + 4 <= size; offset += 4) sum += load_raw<uint32_t>(data + offset);
  if (size & 2) sum += load_raw<uint16_t>(data + offset);
  if (size & 1) sum += data[size - 1];
  return sum;
}

// The value for a checksum field. It is 0 if `sum` covers a correct checksum field. `sum` must be below 2^48.
// The product has the sum of the four 16-bit parts in its top 16 bits, with the end-around carry from below.
SYNTICK_INLINE uint16_t finish_checksum(uint64_t sum) {
  return static_cast<uint16_t>(~(sum * 0x0001'0001'0001'0001) >> 48);
}

// The marker of an IPv4 address adds 0xffff, which is zero in ones' complement, so one sum serves both
// families.
SYNTICK_INLINE uint64_t sum_pseudo_header(const Flow& flow, uint32_t transport_size,
                                          uint8_t protocol = kProtocolTcp) {
  uint64_t sum = (protocol << 8) + __builtin_bswap16(static_cast<uint16_t>(transport_size));
  for (int index = 0; index < 4; ++index)
    sum += uint64_t{flow.source.words[index]} + flow.destination.words[index];
  return sum;
}

}  // namespace syntick
