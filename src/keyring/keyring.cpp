#include "keyring/keyring.hpp"

#include <openssl/rand.h>

#include <algorithm>
#include <stdexcept>

#include "keyring/hex.hpp"

namespace syntick {

std::string format_disabled_options(const ServerOptions& server, std::string_view prefix,
                                    std::string_view suffix) {
  std::string text;
  for (const auto& [name, option] : kOptionParameters) {
    if ((server.disabled_options & option) != 0) text += fmt::format("{}{}{}", prefix, name, suffix);
  }
  return text;
}

const BaseKey& Keyring::get_active_key() const {
  return *std::ranges::find(keys, KeyRole::kActive, &BaseKey::role);
}

RotationPhase Keyring::get_phase() const {
  for (const BaseKey& key : keys) {
    if (key.role == KeyRole::kStaged) return RotationPhase::kStaged;
    if (key.role == KeyRole::kPrevious) {
      return key.expiry_unix_time_ms ? RotationPhase::kRetired : RotationPhase::kActivated;
    }
  }
  return RotationPhase::kStable;
}

int64_t Keyring::get_max_clock_skew_ms() const {
  return std::min(keys.front().parameters.get_max_clock_skew_ms(),
                  keys.back().parameters.get_max_clock_skew_ms());
}

int64_t Keyring::get_lease_duration_ms() const {
  constexpr int64_t kMinDurationMs = 2000;  // a shorter lease could end between two renewals on a busy host
  return std::clamp(keys.front().parameters.get_validity_ms(), kMinDurationMs, kMaxLeaseDurationMs);
}

Secret generate_secret() {
  Secret secret;
  if (RAND_priv_bytes(secret.data(), static_cast<int>(secret.size())) != 1) {
    throw std::runtime_error("the random number generator failed");
  }
  return secret;
}

std::string generate_identifier() {
  return format_hex(std::span<const uint8_t>(generate_secret()).first(16));
}

Keyring generate_keyring(const FleetParameters& parameters) {
  return {.fleet_id = generate_identifier(),
          .keys = {{.secret = generate_secret(), .parameters = parameters}}};
}

std::string_view get_name(KeyRole role) {
  constexpr std::string_view kNames[] = {"active", "staged", "previous"};
  return kNames[static_cast<size_t>(role)];
}

std::optional<KeyRole> find_key_role(std::string_view name) {
  for (const KeyRole role : {KeyRole::kActive, KeyRole::kStaged, KeyRole::kPrevious}) {
    if (get_name(role) == name) return role;
  }
  return std::nullopt;
}

std::string_view get_name(RotationPhase phase) {
  constexpr std::string_view kNames[] = {"stable", "staged", "activated", "retired"};
  return kNames[static_cast<size_t>(phase)];
}

std::string format_fingerprint(Fingerprint fingerprint) {
  return fmt::format("{:016x}", static_cast<uint64_t>(fingerprint));
}

}  // namespace syntick
