#pragma once

#include <sys/mman.h>

#include <memory>

#include "base/system_call.hpp"

namespace syntick {

// A page-aligned array of zeros, whose pages take memory only once they are written.
template <class Element>
std::shared_ptr<Element[]> map_zeroed_array(size_t count) {
  const size_t size = count * sizeof(Element);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot allocate {} bytes", size);
  return {static_cast<Element*>(memory), [size](Element* address) { munmap(address, size); }};
}

// One object of zeros, in huge pages if the host has them, whose first use causes no page fault.
template <class Object>
std::shared_ptr<Object> map_prefaulted_object() {
  const std::shared_ptr<Object[]> memory = map_zeroed_array<Object>(1);
  for (const int hint : {MADV_HUGEPAGE, MADV_POPULATE_WRITE}) madvise(&memory[0], sizeof(Object), hint);
  return {memory, &memory[0]};
}

}  // namespace syntick
