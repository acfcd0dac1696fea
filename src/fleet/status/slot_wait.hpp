// Times a planned change of the filters' route. While nodes are in different slots, a client that repeats its
// SYN across the change gets two cookies. Pure.
#pragma once

#include "fleet/status/view.hpp"

namespace syntick {

// The time from the poll of `view` until the last node has entered the next slot, if another node has or soon
// will. Otherwise 0, also if the clocks are equal or further apart than the allowed skew.
int64_t get_slot_wait_ms(const FleetView& view);

}  // namespace syntick
