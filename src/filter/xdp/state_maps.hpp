// A FilterState that consists of several BPF maps. Without kernel preemption, creating it as one map would
// stall a CPU for up to 200 ms, which is long enough for BFD to expire (journal/filter-lease.md).
#pragma once

#include <memory>

#include "base/file_descriptor.hpp"
#include "responder/filter_state.hpp"

namespace syntick {

// An array that holds one ProvenSources::Shard.
FileDescriptor create_shard_map();

// Maps `state_map`, which ends before the shards, and the maps in `shards_map` to adjacent addresses. With
// `should_create_shards`, it first fills `shards_map` with empty ones; without, it requires CAP_SYS_ADMIN.
std::shared_ptr<FilterState> map_filter_state(int state_map, int shards_map, bool should_create_shards);

}  // namespace syntick
