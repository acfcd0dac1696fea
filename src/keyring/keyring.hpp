// A fleet's base keys and parameters, as docs/keyring.md describes them.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cookie/keys.hpp"

namespace syntick {

inline constexpr int64_t kMaxValiditySeconds = 3600;
inline constexpr int64_t kMaxClockSkewSeconds = 300;
inline constexpr int64_t kMinFleetWindow = 2048;
inline constexpr int64_t kMaxFleetWindowScale = 14;
inline constexpr int64_t kMaxLeaseDurationMs = 60'000;

// The settings on which all nodes must agree. They are stored with each key and change by rotation.
struct FleetParameters {
  ServerOptions server{.mss = 1460, .window = 16384, .window_scale = 7};
  uint32_t validity_s = 120;
  uint32_t max_clock_skew_s = 5;

  int64_t get_validity_ms() const { return int64_t{validity_s} * 1000; }
  int64_t get_max_clock_skew_ms() const { return int64_t{max_clock_skew_s} * 1000; }
  // Half the interval of accepted issue times, which therefore overlaps exactly kMaxLiveSlots slots.
  int64_t get_slot_length_ms() const { return (get_validity_ms() + 4 * get_max_clock_skew_ms()) / 2; }
  bool operator==(const FleetParameters&) const = default;
};

// A boolean fleet parameter, which is true unless ServerOptions::disabled_options has `option`.
struct OptionParameter {
  const char* name;
  uint8_t option;
};
// Only a false one is in a keyring or in the input of the key derivation, and there in this order.
inline constexpr OptionParameter kOptionParameters[] = {
    {"timestamps", kTimestampsOption}, {"ecn", kEcnOption}, {"window_scaling", kWindowScalingOption}};

// The name of each false parameter, between `prefix` and `suffix`.
std::string format_disabled_options(const ServerOptions& server, std::string_view prefix,
                                    std::string_view suffix);

// Each copy is wiped when it is destroyed.
struct Secret : std::array<uint8_t, 32> {
  ~Secret() { explicit_bzero(data(), size()); }
};

// Identifies a secret with its parameters and the cookie format version. Safe to display.
enum class Fingerprint : uint64_t {};

enum class KeyRole : uint8_t {
  kActive,    // issues and validates
  kStaged,    // validates; becomes active next
  kPrevious,  // validates until its expiry, if it has one
};

struct BaseKey {
  Secret secret{};
  FleetParameters parameters{};
  KeyRole role = KeyRole::kActive;
  std::optional<int64_t> expiry_unix_time_ms{};  // only for kPrevious

  bool operator==(const BaseKey&) const = default;
};

enum class RotationPhase : uint8_t { kStable, kStaged, kActivated, kRetired };

struct Keyring {
  std::string fleet_id;
  int64_t generation = 1;
  std::vector<BaseKey> keys;  // one active key and at most one other; the older key first
  // The last slot in which the previous key issues. Only in RotationPhase::kActivated, and optional there.
  std::optional<int64_t> last_previous_slot{};

  const BaseKey& get_active_key() const;
  RotationPhase get_phase() const;
  // The stricter limit, if the two keys differ.
  int64_t get_max_clock_skew_ms() const;
  // For how long a BPF program keeps these keys without its process. No longer than the older key's
  // validity, so that the lease ends before any expiry that `retire` can set (journal/key-lease.md).
  int64_t get_lease_duration_ms() const;
  bool operator==(const Keyring&) const = default;
};

// Uses the operating system's random number generator.
Secret generate_secret();
// 128 random bits in hexadecimal.
std::string generate_identifier();
// Generation 1 with a random fleet id and one random key.
Keyring generate_keyring(const FleetParameters& parameters = {});

std::string_view get_name(KeyRole role);
std::optional<KeyRole> find_key_role(std::string_view name);
std::string_view get_name(RotationPhase phase);
std::string format_fingerprint(Fingerprint fingerprint);

}  // namespace syntick
