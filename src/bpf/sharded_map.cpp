#include "bpf/sharded_map.hpp"

#include <bpf/libbpf.h>
#include <sys/mman.h>

#include <algorithm>
#include <vector>

#include "base/system_call.hpp"
#include "bpf/inspection.hpp"

namespace syntick::bpf {
namespace {

FileDescriptor create_shard() {
  bpf_map_create_opts options;
  clear_request(options);
  options.sz = sizeof(options);
  options.map_flags = BPF_F_MMAPABLE;
  return FileDescriptor(check_bpf_result(
      bpf_map_create(BPF_MAP_TYPE_ARRAY, "shard", sizeof(uint32_t), sizeof(Shard), 1, &options),
      "create a shard of a BPF map"));
}

}  // namespace

void store_shards(int sharded_map, uint32_t shard_count, std::vector<FileDescriptor>& shards) {
  std::vector<uint32_t> indexes;
  std::vector<int> descriptors;
  for (uint32_t index = 0; index < shard_count; ++index) {
    indexes.push_back(index);
    if (index == shards.size()) shards.push_back(create_shard());
    descriptors.push_back(shards[index].get());
  }
  // One call, because the kernel waits for an RCU grace period after each.
  check_bpf_result(
      bpf_map_update_batch(sharded_map, indexes.data(), descriptors.data(), &shard_count, nullptr),
      "store the shards of a BPF map");
}

FileDescriptor open_shard(int sharded_map, uint32_t index) {
  uint32_t map_id = 0;
  check_bpf_result(bpf_map_lookup_elem(sharded_map, &index, &map_id), "find a shard of a BPF map");
  return FileDescriptor(check_bpf_result(bpf_map_get_fd_by_id(map_id), "open a shard of a BPF map"));
}

FileDescriptor define_shards(const BpfObject& object, const char* name) {
  FileDescriptor shard = create_shard();
  check_bpf_result(bpf_map__set_inner_map_fd(object.get_map(name), shard.get()),
                   "define the shards of a BPF map");
  return shard;
}

void map_shards(int sharded_map, void* address, size_t size, bool should_create,
                std::vector<FileDescriptor> shards) {
  const uint32_t shard_count = get_object_info<bpf_map_info>(sharded_map).max_entries;
  if (should_create) store_shards(sharded_map, shard_count, shards);
  for (uint32_t index = 0; index < shard_count; ++index) {
    if (!should_create) shards.push_back(open_shard(sharded_map, index));
    const size_t offset = index * sizeof(Shard);
    map_at_address(shards[index].get(), static_cast<uint8_t*>(address) + offset,
                   std::min(sizeof(Shard), size - offset));
  }
}

void map_at_address(int map, void* address, size_t size) {
  const void* memory = mmap(address, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, map, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot mmap {} bytes of a BPF array", size);
  madvise(address, size, MADV_DONTDUMP);
}

}  // namespace syntick::bpf
