// The calling thread's capabilities, named by the CAP_ constants, and the process's limits.
#pragma once

#include <linux/capability.h>

#include <vector>

namespace syntick {

bool has_capability(int capability);

// Irreversibly drops all other capabilities. Only threads that start later inherit the change.
void retain_capabilities(const std::vector<int>& capabilities);

// Raises the soft limit on open files to the hard one.
void raise_file_limit();

}  // namespace syntick
