#pragma once

#include <cstdint>

namespace syntick::test {

// The calling thread's heap allocations so far, the C library's included. Link syntick_allocation_count.
uint64_t get_allocation_count();

}  // namespace syntick::test
