// The calling thread's capabilities, named by the CAP_ constants.
#pragma once

#include <linux/capability.h>

#include <vector>

namespace syntick {

bool has_capability(int capability);

// Irreversibly drops all other capabilities. Only threads that start later inherit the change.
void retain_capabilities(const std::vector<int>& capabilities);

}  // namespace syntick
