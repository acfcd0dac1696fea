// The keyring's TOML format and its durable storage.
#pragma once

#include <filesystem>

#include "base/file.hpp"
#include "keyring/keyring.hpp"

namespace syntick {

inline constexpr size_t kMaxKeyringSize = 16 * 1024;

// Throws if `text` is invalid. The message names `source_name` and the line, and never quotes `text`.
Keyring parse_keyring(std::string_view text, const std::string& source_name);
std::string format_keyring(const Keyring& keyring);

// Logs a warning if users outside the file's owner and group can read or write it.
void warn_if_exposed(const std::string& path);

Keyring read_keyring_file(const std::filesystem::path& path);

// As write_file. A new file has mode 0600.
void write_keyring_file(const std::filesystem::path& path, const Keyring& keyring, WriteMode mode);

}  // namespace syntick
