#include "keyring/derive.hpp"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <memory>
#include <stdexcept>

#include <fmt/core.h>

namespace syntick {
namespace {

// HKDF-SHA256 without a salt. A shorter output is a prefix of this one.
Secret derive_bytes(const BaseKey& key, std::string_view purpose) {
  const FleetParameters& parameters = key.parameters;
  std::string info =
      fmt::format("syntick v{} mss={} window={} window_scale={} validity_s={} max_clock_skew_s={}{} {}",
                  kCookieFormatVersion, parameters.server.mss, parameters.server.window,
                  parameters.server.window_scale, parameters.validity_s, parameters.max_clock_skew_s,
                  format_disabled_options(parameters.server, " ", "=0"), purpose);
  char digest_name[] = "SHA256";
  Secret secret = key.secret;
  const OSSL_PARAM inputs[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name, 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, info.data(), info.size()),
      OSSL_PARAM_construct_end()};
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> algorithm(EVP_KDF_fetch(nullptr, "HKDF", nullptr),
                                                                    EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(algorithm.get()),
                                                                          EVP_KDF_CTX_free);
  Secret output;
  if (!context || EVP_KDF_derive(context.get(), output.data(), output.size(), inputs) != 1) {
    throw std::runtime_error("OpenSSL failed to compute HKDF-SHA256");
  }
  return output;
}

}  // namespace

SipKey derive_slot_key(const BaseKey& key, int64_t slot) {
  const Secret bytes = derive_bytes(key, fmt::format("slot={}", slot));
  return {.low = load_raw<uint64_t>(bytes.data()), .high = load_raw<uint64_t>(bytes.data() + 8)};
}

Fingerprint derive_fingerprint(const BaseKey& key) {
  return Fingerprint{__builtin_bswap64(load_raw<uint64_t>(derive_bytes(key, "fingerprint").data()))};
}

Secret derive_status_key(const BaseKey& key) { return derive_bytes(key, "status"); }

Secret derive_feed_key(const BaseKey& key) { return derive_bytes(key, "feed"); }

}  // namespace syntick
