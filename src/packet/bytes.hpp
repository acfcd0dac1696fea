// Unaligned loads and stores in wire order. Freestanding: also compiled to BPF.
#pragma once

#include <stddef.h>
#include <stdint.h>

// BPF cannot pass packet pointers or more than five arguments through a call, and vector code must not
// be merged by the linker with a copy that was compiled for another instruction set.
#define SYNTICK_INLINE inline __attribute__((always_inline))
#define SYNTICK_UNROLL _Pragma("GCC unroll 40")

namespace syntick {

static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "wire words are handled as little-endian loads");

#ifdef __bpf__
// Clang would split a packed access into single bytes. The verifier allows unaligned accesses to packets and
// map values on x86-64 and arm64, but not to the stack.
#define SYNTICK_UNALIGNED __attribute__((may_alias))
#else
#define SYNTICK_UNALIGNED __attribute__((packed, may_alias))
#endif

template <class Value>
SYNTICK_INLINE Value load_raw(const uint8_t* source) {
  struct SYNTICK_UNALIGNED Unaligned {
    Value value;
  };
  return reinterpret_cast<const Unaligned*>(source)->value;
}

template <class Value>
SYNTICK_INLINE void store_raw(uint8_t* destination, Value value) {
  struct SYNTICK_UNALIGNED Unaligned {
    Value value;
  };
  reinterpret_cast<Unaligned*>(destination)->value = value;
}

SYNTICK_INLINE uint16_t load_be16(const uint8_t* source) {
  return __builtin_bswap16(load_raw<uint16_t>(source));
}
SYNTICK_INLINE uint32_t load_be32(const uint8_t* source) {
  return __builtin_bswap32(load_raw<uint32_t>(source));
}
SYNTICK_INLINE void store_be16(uint8_t* destination, uint16_t value) {
  store_raw(destination, __builtin_bswap16(value));
}
SYNTICK_INLINE void store_be32(uint8_t* destination, uint32_t value) {
  store_raw(destination, __builtin_bswap32(value));
}

// The bytes of one IP packet. `size` may include trailing link-layer padding.
struct PacketView {
  const uint8_t* data;
  uint32_t size;
};

}  // namespace syntick
