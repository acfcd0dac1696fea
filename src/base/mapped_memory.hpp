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

}  // namespace syntick
