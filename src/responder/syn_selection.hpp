// FilterState::admit_syn() for a whole batch.
#pragma once

#include "responder/filter_state.hpp"
#include "responder/responder.hpp"

namespace syntick {

// Like Responder::process_batch(), but first sheds the SYNs that `state` does not admit. Their checksums and
// options are not read, so that a shed SYN costs little. `keys` must not be empty.
void process_selected_packets(const Responder& responder, std::span<const PacketView> packets,
                              const LiveKeys& keys, FilterState& state, QueueShedState& queue,
                              uint64_t now_ns, BatchResult& result);

}  // namespace syntick
