#pragma once

#include "base/interface.hpp"

namespace syntick {

// Returns false if no program was attached. Unless `is_forced`, throws if a filter process is running or if
// packets for a service still arrive, because they would then be lost.
bool detach_filter_program(const Interface& interface, bool is_forced);

}  // namespace syntick
