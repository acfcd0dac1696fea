// Where a node reads its keyring: a file or an HTTPS URL.
#pragma once

#include <memory>
#include <stop_token>

#include "keyring/keyring.hpp"

namespace syntick {

// The files apply to HTTPS only, which needs a client certificate or a token. They are reread on use.
struct KeyringSourceOptions {
  std::string location;            // --keyring: a path or https://...
  std::string ca_file{};           // --keyring-ca: replaces the system's trusted certificates
  std::string certificate_file{};  // --keyring-certificate
  std::string private_key_file{};  // --keyring-private-key: defaults to certificate_file
  std::string token_file{};        // --keyring-token-file: sent as "Authorization: Bearer"
};

class KeyringSource {
 public:
  virtual ~KeyringSource() = default;

  // Throws if the source is unavailable or invalid.
  virtual Keyring read_keyring(const std::stop_token& stop_token = {}) = 0;
};

// Throws if `options` are inconsistent. Does not read the source.
std::unique_ptr<KeyringSource> open_keyring_source(const KeyringSourceOptions& options);

}  // namespace syntick
