#include "support/allocation_count.hpp"

#include <cstddef>

namespace {

thread_local uint64_t allocation_count = 0;

}  // namespace

uint64_t syntick::test::get_allocation_count() { return allocation_count; }

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the runtimes define these names
extern "C" {
#ifdef SYNTICK_HAS_SANITIZER_ALLOCATOR
void __sanitizer_malloc_hook(const volatile void* /*pointer*/, size_t /*size*/) { ++allocation_count; }
#else
void* __libc_malloc(size_t size);
void* __libc_calloc(size_t count, size_t size);
void* __libc_realloc(void* pointer, size_t size);
void* __libc_memalign(size_t alignment, size_t size);

void* malloc(size_t size) { return ++allocation_count, __libc_malloc(size); }
void* calloc(size_t count, size_t size) { return ++allocation_count, __libc_calloc(count, size); }
void* realloc(void* pointer, size_t size) { return ++allocation_count, __libc_realloc(pointer, size); }
void* aligned_alloc(size_t alignment, size_t size) {
  return ++allocation_count, __libc_memalign(alignment, size);
}
#endif
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
