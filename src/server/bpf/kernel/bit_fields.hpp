// Reads bit fields of the kernel's structures.
#pragma once

#include "server/bpf/packet/context.hpp"

// The arguments of the builtin select the byte offset, the byte size and the two shifts.
#define SYNTICK_READ_BIT_FIELD(object, member)                               \
  read_bit_field(object, __builtin_preserve_field_info((object)->member, 0), \
                 __builtin_preserve_field_info((object)->member, 1),         \
                 __builtin_preserve_field_info((object)->member, 4),         \
                 __builtin_preserve_field_info((object)->member, 5))

namespace syntick::server {

SYNTICK_INLINE uint32_t read_bit_field(const void* object, uint32_t offset, uint32_t size,
                                       uint32_t left_shift, uint32_t right_shift) {
  uint64_t bits = 0;
  call_helper<BPF_FUNC_probe_read_kernel>(&bits, size, static_cast<const uint8_t*>(object) + offset);
  return bits << left_shift >> right_shift;
}

}  // namespace syntick::server
