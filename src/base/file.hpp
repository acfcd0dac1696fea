#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace syntick {

// The contents of the regular file at `path`. Throws InputError if it is unreadable, is another kind of
// file (reading a pipe or a device could block) or is larger than `max_size` bytes.
std::string read_file(const std::string& path, size_t max_size);

enum class WriteMode : uint8_t { kCreate, kReplace };

// Gives `descriptor` `permissions`, and any access that the owner and group of the file `path` have.
void copy_access(const std::string& path, int descriptor, mode_t permissions);

// Atomic and synced, with the access that copy_access gives. kCreate throws if `path` exists.
void write_file(const std::string& path, std::string_view text, WriteMode mode, mode_t permissions);

}  // namespace syntick
