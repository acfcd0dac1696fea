#include "bpf/inspection.hpp"

#include <bpf/libbpf.h>

#include <numeric>
#include <vector>

namespace syntick {

std::vector<FileDescriptor> list_program_maps(int program) {
  std::vector<uint32_t> map_ids(get_object_info<bpf_prog_info>(program).nr_map_ids);
  bpf_prog_info request;
  clear_request(request);
  request.nr_map_ids = map_ids.size();
  request.map_ids = reinterpret_cast<uintptr_t>(map_ids.data());
  read_object_info(program, request);

  std::vector<FileDescriptor> maps;
  for (const uint32_t map_id : map_ids)
    maps.emplace_back(
        check_bpf_result(bpf_map_get_fd_by_id(map_id), "open a map of the attached BPF program"));
  return maps;
}

std::map<std::string, FileDescriptor> open_program_maps(int program) {
  std::map<std::string, FileDescriptor> maps;
  for (FileDescriptor& map : list_program_maps(program)) {
    const auto info = get_object_info<bpf_map_info>(map.get());
    maps.emplace(info.name, std::move(map));
  }
  return maps;
}

FileDescriptor open_program_map(int program, const char* name, size_t value_size) {
  FileDescriptor map = std::move(open_program_maps(program)[name]);
  if (map.is_open() && get_object_info<bpf_map_info>(map.get()).value_size == value_size) return map;
  return {};
}

uint64_t sum_per_cpu_counter(int map, uint32_t index) {
  std::vector<uint64_t> counts(check_bpf_result(libbpf_num_possible_cpus(), "count the CPUs"));
  check_bpf_result(bpf_map_lookup_elem(map, &index, counts.data()), "read a BPF counter");
  return std::reduce(counts.begin(), counts.end());
}

}  // namespace syntick
