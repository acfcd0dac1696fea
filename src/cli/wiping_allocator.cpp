// Replaces the global allocator with one that wipes what it frees. keyring/wipe.hpp says why.
#include <cstdlib>
#include <new>

#include "keyring/wipe.hpp"

// The sanitizers replace the allocator themselves.
#ifndef SYNTICK_HAS_SANITIZERS

[[gnu::noinline]] void* operator new(std::size_t size) {
  void* block = std::malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

[[gnu::noinline]] void operator delete(void* block) noexcept { syntick::wipe_and_free(block); }

[[gnu::noinline]] void operator delete(void* block, std::size_t /*size*/) noexcept {
  syntick::wipe_and_free(block);
}

#endif
