// Attaches and detaches one of syntick's XDP programs, and never another tool's.
#pragma once

#include "base/file_descriptor.hpp"
#include "xdp/topology.hpp"

namespace syntick {

// The program `program_name` on `interface`; not open if there is none. Throws InputError for any
// other program, and for one that cannot be identified because the process lacks CAP_SYS_ADMIN.
FileDescriptor open_attached_program(const Link& interface, std::string_view program_name);

// Atomically replaces `previous_program`, which is -1 if there is none. The attachment outlives the process.
// Throws InputError if the driver refuses.
void attach_xdp_program(const Topology& topology, int program, int previous_program);

// Fails if `program` is no longer the attached one.
void detach_xdp_program(const Interface& interface, int program);

}  // namespace syntick
