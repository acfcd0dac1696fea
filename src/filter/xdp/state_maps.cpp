#include "filter/xdp/state_maps.hpp"

#include "base/mapped_memory.hpp"
#include "bpf/sharded_map.hpp"

namespace syntick {

std::shared_ptr<FilterState> map_filter_state(int state_map, int shards_map, bool should_create_shards) {
  const std::shared_ptr<FilterState[]> memory = map_zeroed_array<FilterState>(1);
  auto& shards = memory[0].sources.shards;
  bpf::map_at_address(state_map, &memory[0], offsetof(FilterState, sources.shards));
  bpf::map_shards(shards_map, shards, sizeof(shards), should_create_shards);
  return {memory, &memory[0]};
}

}  // namespace syntick
