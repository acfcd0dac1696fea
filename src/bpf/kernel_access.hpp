// Reads members of the kernel's structures from a BPF program. libbpf relocates them by name.
#pragma once

#include "bpf/helpers.hpp"

// False also if this kernel lacks the member.
#define SYNTICK_IS_KERNEL_MEMBER_SET(member) \
  (__builtin_preserve_field_info(member, /* BPF_CORE_FIELD_EXISTS */ 2) && SYNTICK_READ_KERNEL(member))

extern "C" {
__attribute__((section(".ksyms"))) void* bpf_cast_to_kern_ctx(void* context);
__attribute__((section(".ksyms"))) void* bpf_rdonly_cast(const void* address, uint32_t type_id);
}

#define SYNTICK_CAST_KERNEL(Type, address) \
  static_cast<const Type*>(                \
      bpf_rdonly_cast(address, __builtin_btf_type_id(*(Type*)0, /* BPF_TYPE_ID_TARGET */ 1)))
