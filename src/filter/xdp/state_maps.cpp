#include "filter/xdp/state_maps.hpp"

#include <bpf/bpf.h>

#include <array>
#include <numeric>

#include "base/mapped_memory.hpp"
#include "bpf/object.hpp"

namespace syntick {
namespace {

using ShardMaps = std::array<FileDescriptor, ProvenSources::kShardCount>;

ShardMaps create_shards(int shards_map) {
  ShardMaps shards;
  std::array<uint32_t, ProvenSources::kShardCount> indexes{};
  std::array<int, ProvenSources::kShardCount> descriptors{};
  std::iota(indexes.begin(), indexes.end(), 0);
  for (const uint32_t index : indexes) {
    shards[index] = create_shard_map();
    descriptors[index] = shards[index].get();
  }
  // One call, because the kernel waits for an RCU grace period after each.
  uint32_t count = indexes.size();
  check_bpf_result(bpf_map_update_batch(shards_map, indexes.data(), descriptors.data(), &count, nullptr),
                   "store the maps of the proven sources");
  return shards;
}

ShardMaps open_shards(int shards_map) {
  ShardMaps shards;
  for (uint32_t index = 0; index < shards.size(); ++index) {
    uint32_t map_id = 0;
    check_bpf_result(bpf_map_lookup_elem(shards_map, &index, &map_id), "find a map of the proven sources");
    shards[index] =
        FileDescriptor(check_bpf_result(bpf_map_get_fd_by_id(map_id), "open a map of the proven sources"));
  }
  return shards;
}

void map_at_address(int map, void* address, size_t size) {
  const void* memory = mmap(address, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, map, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot mmap {} bytes of a BPF array", size);
}

}  // namespace

FileDescriptor create_shard_map() {
  bpf_map_create_opts options{};
  options.sz = sizeof(options);
  options.map_flags = BPF_F_MMAPABLE;
  return FileDescriptor(check_bpf_result(bpf_map_create(BPF_MAP_TYPE_ARRAY, "source_shard", sizeof(uint32_t),
                                                        sizeof(ProvenSources::Shard), 1, &options),
                                         "create a map of the proven sources"));
}

std::shared_ptr<FilterState> map_filter_state(int state_map, int shards_map, bool should_create_shards) {
  const ShardMaps shard_maps = should_create_shards ? create_shards(shards_map) : open_shards(shards_map);
  const std::shared_ptr<FilterState[]> memory = map_zeroed_array<FilterState>(1);
  auto& shards = memory[0].sources.shards;
  static_assert(offsetof(FilterState, sources.shards) + sizeof(shards) == sizeof(FilterState));
  map_at_address(state_map, &memory[0], sizeof(FilterState) - sizeof(shards));
  for (uint32_t index = 0; index < shard_maps.size(); ++index)
    map_at_address(shard_maps[index].get(), &shards[index], sizeof(shards[index]));
  return {memory, &memory[0]};
}

}  // namespace syntick
