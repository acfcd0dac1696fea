// Authenticates and encrypts a node's replies. For GET /status?nonce=NONCE the admin server adds the header
// kStatusMacHeader with the value of sign_status. docs/keyring.md gives the exact bytes.
#pragma once

#include <optional>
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

// HMAC-SHA256. The input of a status MAC starts with a digit, so no reply reveals the result for another.
Secret compute_hmac(const StatusKey& key, std::string_view input);

// One MAC for each key; empty without keys.
std::string sign_status(std::span<const StatusKey> keys, const StatusMessage& message);
// The fingerprints of those `keys` for which `header_value` has a correct MAC.
std::vector<Fingerprint> verify_status(std::span<const StatusKey> keys, const StatusMessage& message,
                                       std::string_view header_value);

// For a body that only the keyring's holders may read.
std::string encrypt_reply(const StatusKey& key, const StatusMessage& message);
// `message.body` is from encrypt_reply(). Empty unless that had one of `keys`, and the same nonce and
// address.
std::optional<std::string> decrypt_reply(std::span<const StatusKey> keys, const StatusMessage& message);

}  // namespace syntick
