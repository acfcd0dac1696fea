#include "keyring/status_mac.hpp"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <stdexcept>

#include "keyring/derive.hpp"
#include "keyring/hex.hpp"

namespace syntick {
namespace {

std::string format_entry_prefix(const StatusKey& key) { return format_fingerprint(key.fingerprint) + "="; }

// The nonce comes from the requester, so its length keeps it from imitating the other fields.
std::string compute_mac(const StatusKey& key, const StatusMessage& message) {
  const std::string input =
      fmt::format("{}\n{}\n{}\n{}", message.nonce.size(), message.nonce, message.admin_address, message.body);
  std::array<uint8_t, 32> mac{};
  if (HMAC(EVP_sha256(), key.mac_key.data(), static_cast<int>(key.mac_key.size()),
           reinterpret_cast<const uint8_t*>(input.data()), input.size(), mac.data(), nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL failed to compute HMAC-SHA256");
  }
  return format_hex(mac);
}

}  // namespace

std::vector<StatusKey> derive_status_keys(const Keyring& keyring) {
  std::vector<StatusKey> keys;
  for (const BaseKey& key : keyring.keys) keys.push_back({derive_fingerprint(key), derive_status_key(key)});
  return keys;
}

std::string sign_status(std::span<const StatusKey> keys, const StatusMessage& message) {
  std::vector<std::string> entries;
  for (const StatusKey& key : keys) entries.push_back(format_entry_prefix(key) + compute_mac(key, message));
  return fmt::format("{}", fmt::join(entries, ","));
}

std::vector<Fingerprint> verify_status(std::span<const StatusKey> keys, const StatusMessage& message,
                                       std::string_view header_value) {
  std::vector<Fingerprint> fingerprints;
  for (const StatusKey& key : keys) {
    const std::string prefix = format_entry_prefix(key);
    const size_t offset = header_value.find(prefix);
    if (offset == std::string_view::npos) continue;
    const std::string expected = compute_mac(key, message);
    const std::string_view actual = header_value.substr(offset + prefix.size(), expected.size());
    if (actual.size() == expected.size() &&
        CRYPTO_memcmp(actual.data(), expected.data(), actual.size()) == 0) {
      fingerprints.push_back(key.fingerprint);
    }
  }
  return fingerprints;
}

}  // namespace syntick
