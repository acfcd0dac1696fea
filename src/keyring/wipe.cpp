#include "keyring/wipe.hpp"

#include <curl/curl.h>
#include <malloc.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cstring>

namespace syntick {
namespace {

constexpr size_t kWipedStackSize = size_t{128} * 1024;

void* reallocate_wiping(void* block, size_t size) {
  void* new_block = malloc(size);
  if (new_block == nullptr || block == nullptr) return new_block;
  std::memcpy(new_block, block, std::min(size, malloc_usable_size(block)));
  wipe_and_free(block);
  return new_block;
}

}  // namespace

void wipe_and_free(void* block) {
  if (block != nullptr) explicit_bzero(block, malloc_usable_size(block));
  free(block);
}

void wipe_library_memory() {
  CRYPTO_set_mem_functions(
      [](size_t size, const char*, int) { return malloc(size); },
      [](void* block, size_t size, const char*, int) { return reallocate_wiping(block, size); },
      [](void* block, const char*, int) { wipe_and_free(block); });
  curl_global_init_mem(CURL_GLOBAL_DEFAULT, malloc, wipe_and_free, reallocate_wiping, strdup, calloc);
}

[[gnu::noinline]] void wipe_stack() {
  char frames[kWipedStackSize];
  explicit_bzero(frames, sizeof(frames));
}

}  // namespace syntick
