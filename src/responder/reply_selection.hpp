// FilterState::admit_syn() for a whole batch.
#pragma once

#include "responder/filter_state.hpp"
#include "responder/responder.hpp"

namespace syntick {

// Sheds those of the answered SYNs in `result` that `state` does not admit.
void select_replies(FilterState& state, QueueShedState& queue, uint32_t queue_share, uint64_t now_ns,
                    uint32_t packet_count, BatchResult& result);

}  // namespace syntick
