#include "keyring/status_mac.hpp"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <memory>
#include <stdexcept>

#include "keyring/derive.hpp"
#include "keyring/hex.hpp"

namespace syntick {
namespace {

std::string format_entry_prefix(const StatusKey& key) { return format_fingerprint(key.fingerprint) + "="; }

// The nonce comes from the requester, so its length keeps it from imitating the other fields.
std::string format_message(const StatusMessage& message) {
  return fmt::format("{}\n{}\n{}\n{}", message.nonce.size(), message.nonce, message.admin_address,
                     message.body);
}

std::string compute_mac(const StatusKey& key, const StatusMessage& message) {
  return format_hex(compute_hmac(key, format_message(message)));
}

// An encrypted reply is a random salt, a tag and the ChaCha20-Poly1305 of the body.
constexpr size_t kReplySaltSize = 32;
constexpr size_t kReplyTagSize = 16;

// Transforms `reply` in place. Its key is used once, so the cipher's nonce is zero.
bool apply_cipher(const StatusKey& key, StatusMessage message, std::string& reply, bool is_encryption) {
  message.body = std::string_view(reply).substr(0, kReplySaltSize);
  const Secret cipher_key = compute_hmac(key, "reply\n" + format_message(message));
  constexpr uint8_t kCipherNonce[12]{};
  uint8_t* tag = reinterpret_cast<uint8_t*>(reply.data()) + kReplySaltSize;
  uint8_t* body = tag + kReplyTagSize;
  int size = static_cast<int>(reply.size() - kReplySaltSize - kReplyTagSize);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  return context != nullptr &&
         EVP_CipherInit_ex(context, EVP_chacha20_poly1305(), nullptr, cipher_key.data(), kCipherNonce,
                           is_encryption ? 1 : 0) == 1 &&
         (is_encryption || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kReplyTagSize, tag) == 1) &&
         EVP_CipherUpdate(context, body, &size, body, size) == 1 &&
         EVP_CipherFinal_ex(context, body + size, &size) == 1 &&
         (!is_encryption || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kReplyTagSize, tag) == 1);
}

}  // namespace

Secret compute_hmac(const StatusKey& key, std::string_view input) {
  Secret mac{};
  if (HMAC(EVP_sha256(), key.mac_key.data(), static_cast<int>(key.mac_key.size()),
           reinterpret_cast<const uint8_t*>(input.data()), input.size(), mac.data(), nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL failed to compute HMAC-SHA256");
  }
  return mac;
}

std::string encrypt_reply(const StatusKey& key, const StatusMessage& message) {
  const Secret salt = generate_secret();
  std::string reply(reinterpret_cast<const char*>(salt.data()), salt.size());
  reply.append(kReplyTagSize, '\0').append(message.body);
  if (!apply_cipher(key, message, reply, true)) throw std::runtime_error("OpenSSL failed to encrypt a reply");
  return reply;
}

std::optional<std::string> decrypt_reply(std::span<const StatusKey> keys, const StatusMessage& message) {
  if (message.body.size() < kReplySaltSize + kReplyTagSize) return std::nullopt;
  for (const StatusKey& key : keys) {
    std::string reply(message.body);
    if (apply_cipher(key, message, reply, false)) return reply.substr(kReplySaltSize + kReplyTagSize);
  }
  return std::nullopt;
}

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
