// Presents the filter's BPF maps to the process as one FilterState.
#pragma once

#include <memory>

#include "responder/filter_state.hpp"

namespace syntick {

// Maps `state_map`, which ends before the shards, and the maps in `shards_map` to adjacent addresses. With
// `should_create_shards`, it first fills `shards_map` with empty ones; without, it requires CAP_SYS_ADMIN.
std::shared_ptr<FilterState> map_filter_state(int state_map, int shards_map, bool should_create_shards);

}  // namespace syntick
