#include "keyring/file.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <limits>
#include <map>
#include <mutex>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/log.hpp"
#include "base/toml.hpp"
#include "keyring/hex.hpp"
#include "keyring/wipe.hpp"

namespace syntick {
namespace {

constexpr int64_t kMaxJsonInteger = (int64_t{1} << 53) - 1;
constexpr size_t kMaxFleetIdLength = 40;  // too short for a misplaced secret
// A comment, because earlier releases refuse an unknown key, and must still follow a rotation.
constexpr std::string_view kLastSlotPrefix = "\n# last_previous_slot = ";

template <class Integer>
Integer get_integer(const TomlValue& table, std::string_view key, int64_t minimum,
                    int64_t maximum = std::numeric_limits<Integer>::max()) {
  return static_cast<Integer>(table.get_member(key).get_integer(minimum, maximum));
}

uint8_t parse_disabled_options(const TomlValue& table) {
  uint8_t options = 0;
  for (const auto& [name, option] : kOptionParameters) {
    const TomlValue* value = table.find_member(name);
    if (value == nullptr) continue;
    if (value->get_type() != TomlValue::Type::kBoolean) value->throw_error("expected true or false");
    if (value->get_scalar_text() == "false") options |= option;
  }
  return options;
}

FleetParameters parse_parameters(const TomlValue& table) {
  return {.server = {.mss = get_integer<uint16_t>(table, "mss", kMinFleetMss, kMaxFleetMss),
                     .window = get_integer<uint16_t>(table, "window", kMinFleetWindow),
                     .window_scale = get_integer<uint8_t>(table, "window_scale", 0, kMaxFleetWindowScale),
                     .disabled_options = parse_disabled_options(table)},
          .validity_s = get_integer<uint32_t>(table, "validity_s", 1, kMaxValiditySeconds),
          .max_clock_skew_s = get_integer<uint32_t>(table, "max_clock_skew_s", 1, kMaxClockSkewSeconds)};
}

BaseKey parse_key(const TomlValue& table) {
  std::vector<std::string_view> known_keys{
      "role",       "expiry_unix_time_ms", "mss",   "window", "window_scale",
      "validity_s", "max_clock_skew_s",    "secret"};
  for (const OptionParameter& parameter : kOptionParameters) known_keys.emplace_back(parameter.name);
  table.reject_unknown_keys(known_keys);
  const TomlValue& role_value = table.get_member("role");
  const std::optional<KeyRole> role = find_key_role(role_value.get_string());
  if (!role) role_value.throw_error(R"(expected "active", "staged" or "previous")");
  BaseKey key{.parameters = parse_parameters(table), .role = *role};
  if (const TomlValue* expiry = table.find_member("expiry_unix_time_ms")) {
    if (key.role != KeyRole::kPrevious) expiry->throw_error(R"(only a key with role "previous" can expire)");
    key.expiry_unix_time_ms = expiry->get_integer(0, kMaxJsonInteger);
  }
  const TomlValue& secret = table.get_member("secret");
  if (!parse_hex(secret.get_string(), key.secret)) secret.throw_error("expected 64 hexadecimal digits");
  return key;
}

std::vector<BaseKey> parse_keys(const TomlValue& array) {
  std::vector<BaseKey> keys;
  for (const TomlValue& table : array.get_elements()) keys.push_back(parse_key(table));
  if (keys.size() > kMaxBaseKeys || std::ranges::count(keys, KeyRole::kActive, &BaseKey::role) != 1) {
    array.throw_error(R"(expected one key with role "active" and at most one other key)");
  }
  if (keys.size() == 2 && keys.front().secret == keys.back().secret) {
    array.throw_error("both keys have the same secret; add keys with `syntick keys stage`");
  }
  if (keys.front().role == KeyRole::kStaged || keys.back().role == KeyRole::kPrevious) {
    std::swap(keys.front(), keys.back());
  }
  return keys;
}

std::string parse_fleet_id(const TomlValue& value) {
  const std::string& text = value.get_string();
  const auto is_allowed = [](unsigned char character) { return std::isalnum(character) || character == '-'; };
  if (text.empty() || text.size() > kMaxFleetIdLength || !std::ranges::all_of(text, is_allowed)) {
    value.throw_error(fmt::format("expected 1 to {} letters, digits or hyphens", kMaxFleetIdLength));
  }
  return text;
}

std::optional<int64_t> parse_last_previous_slot(std::string_view text) {
  const size_t offset = text.find(kLastSlotPrefix);
  if (offset == std::string_view::npos) return std::nullopt;
  text.remove_prefix(offset + kLastSlotPrefix.size());
  int64_t slot = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), slot).ec != std::errc{}) return std::nullopt;
  return slot;
}

// The quoted secret comes last, so that a truncated key does not parse.
std::string format_key(const BaseKey& key) {
  std::string text = fmt::format("\n[[key]]\nrole = \"{}\"\n", get_name(key.role));
  if (key.expiry_unix_time_ms) text += fmt::format("expiry_unix_time_ms = {}\n", *key.expiry_unix_time_ms);
  const FleetParameters& parameters = key.parameters;
  return text + fmt::format(
                    "mss = {}\nwindow = {}\nwindow_scale = {}\nvalidity_s = {}\nmax_clock_skew_s = {}\n"
                    "{}secret = \"{}\"\n",
                    parameters.server.mss, parameters.server.window, parameters.server.window_scale,
                    parameters.validity_s, parameters.max_clock_skew_s,
                    format_disabled_options(parameters.server, "", " = false\n"), format_hex(key.secret));
}

// Once for each file and mode, since a node rereads its files every second.
bool is_new_warning(const std::string& path, mode_t mode) {
  static std::mutex mutex;
  static std::map<std::string, mode_t> modes;
  const std::scoped_lock lock(mutex);
  return std::exchange(modes[path], mode) != mode;
}

}  // namespace

Keyring parse_keyring(std::string_view text, const std::string& source_name) {
  const TomlValue root =
      parse_toml(text, source_name, {.max_size = kMaxKeyringSize, .contains_secrets = true});
  const TomlValue& version = root.get_member("version");
  if (const int64_t number = version.get_integer(1, 9999); number != kCookieFormatVersion) {
    version.throw_error(
        fmt::format("this program reads version {}, not {}; upgrade syntick", kCookieFormatVersion, number));
  }
  root.reject_unknown_keys({"version", "fleet_id", "generation", "phase", "key"});
  Keyring keyring{.fleet_id = parse_fleet_id(root.get_member("fleet_id")),
                  .generation = root.get_member("generation").get_integer(1, kMaxJsonInteger),
                  .keys = parse_keys(root.get_member("key"))};
  // Redundant, to detect a copy that ends between the two keys.
  const TomlValue& phase = root.get_member("phase");
  if (phase.get_string() != get_name(keyring.get_phase())) {
    phase.throw_error(fmt::format("expected \"{}\" for these keys; if the file is truncated, copy it again",
                                  get_name(keyring.get_phase())));
  }
  if (keyring.get_phase() == RotationPhase::kActivated)
    keyring.last_previous_slot = parse_last_previous_slot(text);
  return keyring;
}

std::string format_keyring(const Keyring& keyring) {
  std::string text = fmt::format(
      "# Secret. Change this file only with `syntick keys`.\n"
      "version = {}\nfleet_id = \"{}\"\ngeneration = {}\nphase = \"{}\"\n",
      kCookieFormatVersion, keyring.fleet_id, keyring.generation, get_name(keyring.get_phase()));
  if (keyring.last_previous_slot) text += fmt::format("{}{}\n", kLastSlotPrefix, *keyring.last_previous_slot);
  for (const BaseKey& key : keyring.keys) text += format_key(key);
  return text;
}

void warn_if_exposed(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !is_new_warning(path, status.st_mode)) return;
  if ((status.st_mode & (S_IROTH | S_IWOTH)) == 0) return;
  log_warning("other users can {0} the secrets in {1} (mode {2:04o}); run chmod o= {1}",
              (status.st_mode & S_IWOTH) != 0 ? "replace" : "access", path, status.st_mode & ALLPERMS);
}

Keyring read_keyring_file(const std::filesystem::path& path) {
  const absl::Cleanup wipe_text = wipe_stack;
  Keyring keyring = parse_keyring(read_file(path, kMaxKeyringSize), path);
  warn_if_exposed(path);
  return keyring;
}

void write_keyring_file(const std::filesystem::path& path, const Keyring& keyring, WriteMode mode) {
  const absl::Cleanup wipe_text = wipe_stack;
  const std::string name = path;
  const std::string text = format_keyring(keyring);
  parse_keyring(text, name);  // never store what a node would refuse
  write_file(name, text, mode, 0600);
}

}  // namespace syntick
