// Attaches and detaches the filter's XDP program, and never another's.
#pragma once

#include "base/file_descriptor.hpp"
#include "filter/xdp_topology.hpp"

namespace syntick {

// The filter program that is attached to `interface`; not open if there is none. Throws InputError for any
// other program, and for one that cannot be identified because the process lacks CAP_SYS_ADMIN.
FileDescriptor open_attached_program(const Link& interface);

// Atomically replaces `previous_program`, which is -1 if there is none. The attachment outlives the process.
// Throws InputError if the driver refuses.
void attach_filter_program(const Topology& topology, int program, int previous_program);

// Returns false if no program was attached. Unless `is_forced`, throws if a filter process is running or if
// packets for a service still arrive, because they would then be lost.
bool detach_filter_program(const Interface& interface, bool is_forced);

}  // namespace syntick
