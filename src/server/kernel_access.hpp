// Reads members of the kernel's structures from a BPF program. libbpf relocates them by name.
#pragma once

#include "bpf/helpers.hpp"

// False also if this kernel lacks the member.
#define SYNTICK_IS_KERNEL_MEMBER_SET(member) \
  (__builtin_preserve_field_info(member, /* BPF_CORE_FIELD_EXISTS */ 2) && SYNTICK_READ_KERNEL(member))
