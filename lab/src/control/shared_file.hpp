#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <memory>
#include <string>

#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"

namespace syntick::lab {

// Memory that the lab's processes share through the file `path`, which starts as `count` zeroed elements.
// With an empty `path`, it is this process's alone.
template <class Element>
std::shared_ptr<Element[]> map_shared_file(const std::string& path, size_t count) {
  const size_t size = count * sizeof(Element);
  const FileDescriptor file(check_system_call(path.empty()
                                                  ? memfd_create("shared", MFD_CLOEXEC)
                                                  : open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                                              "cannot open {}", path));
  check_system_call(ftruncate(file.get(), static_cast<off_t>(size)), "cannot size {}", path);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot map {}", path);
  return {static_cast<Element*>(memory), [size](Element* address) { munmap(address, size); }};
}

}  // namespace syntick::lab
