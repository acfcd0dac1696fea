// Reads the attributes and contents of loaded BPF programs and maps, given their descriptors.
#pragma once

#include <bpf/bpf.h>

#include <map>
#include <memory>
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
// Closed unless `program` has a map with `name` and `value_size`.
FileDescriptor open_program_map(int program, const char* name, size_t value_size);

// Maps the BPF_F_MMAPABLE array `name` of `program`. Null if it has none, or one of another size.
template <class Value>
std::shared_ptr<Value> map_program_value(int program, const char* name) {
  const FileDescriptor map = open_program_map(program, name, sizeof(Value));
  return map.is_open() ? std::static_pointer_cast<Value>(map_bpf_array(map.get(), sizeof(Value))) : nullptr;
}

inline uint32_t get_program_id(int program) { return get_object_info<bpf_prog_info>(program).id; }

// The sum over all CPUs of one uint64_t in a per-CPU array.
uint64_t sum_per_cpu_counter(int map, uint32_t index);

}  // namespace syntick
