// Reads the attributes and contents of loaded BPF programs and maps, given their descriptors.
#pragma once

#include <bpf/bpf.h>

#include <map>
#include <string>
#include <vector>

#include "base/file_descriptor.hpp"
#include "bpf/object.hpp"

namespace syntick {

// `Info` is bpf_prog_info or bpf_map_info. `info` may point to buffers that the kernel is to fill.
template <class Info>
void read_object_info(int descriptor, Info& info) {
  uint32_t size = sizeof(info);
  check_bpf_result(bpf_obj_get_info_by_fd(descriptor, &info, &size), "read a BPF object's attributes");
}

template <class Info>
Info get_object_info(int descriptor) {
  Info info;
  clear_request(info);
  read_object_info(descriptor, info);
  return info;
}

// The maps that `program` uses, in the order of their binding. Requires CAP_SYS_ADMIN.
std::vector<FileDescriptor> list_program_maps(int program);
// The same, by name.
std::map<std::string, FileDescriptor> open_program_maps(int program);

// The sum over all CPUs of one uint64_t in a per-CPU array.
uint64_t sum_per_cpu_counter(int map, uint32_t index);

}  // namespace syntick
