#pragma once

#include <string>

namespace syntick {

// The contents of the regular file at `path`. Throws InputError if it is unreadable, is another kind of
// file (reading a pipe or a device could block) or is larger than `max_size` bytes.
std::string read_file(const std::string& path, size_t max_size);

}  // namespace syntick
