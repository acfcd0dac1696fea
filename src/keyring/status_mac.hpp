// Authenticates status replies. For GET /status?nonce=NONCE the admin server adds the header
// kStatusMacHeader with the value of sign_status. docs/keyring.md gives the exact bytes.
#pragma once

#include <span>

#include "keyring/keyring.hpp"

namespace syntick {

inline constexpr const char* kStatusMacHeader = "Syntick-Status-Mac";

struct StatusKey {
  Fingerprint fingerprint;
  Secret mac_key;
};

struct StatusMessage {
  std::string_view nonce;
  // The local ADDR:PORT of the connection (getsockname), so that no other node's reply passes for this one.
  std::string_view admin_address;
  std::string_view body;
};

std::vector<StatusKey> derive_status_keys(const Keyring& keyring);

// One MAC for each key; empty without keys.
std::string sign_status(std::span<const StatusKey> keys, const StatusMessage& message);
// The fingerprints of those `keys` for which `header_value` has a correct MAC.
std::vector<Fingerprint> verify_status(std::span<const StatusKey> keys, const StatusMessage& message,
                                       std::string_view header_value);

}  // namespace syntick
