// The keyring's TOML format and its durable storage.
#pragma once

#include <filesystem>

#include "keyring/keyring.hpp"

namespace syntick {

inline constexpr size_t kMaxKeyringSize = 16 * 1024;

// Throws if `text` is invalid. The message names `source_name` and the line, and never quotes `text`.
Keyring parse_keyring(std::string_view text, const std::string& source_name);
std::string format_keyring(const Keyring& keyring);

Keyring read_keyring_file(const std::filesystem::path& path);

enum class WriteMode : uint8_t { kCreate, kReplace };

// Atomic, synced and mode 0600. kCreate throws if `path` exists.
void write_keyring_file(const std::filesystem::path& path, const Keyring& keyring, WriteMode mode);

}  // namespace syntick
