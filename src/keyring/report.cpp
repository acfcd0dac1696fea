#include "keyring/report.hpp"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "keyring/derive.hpp"

namespace syntick {

const KeyReport* KeyringReport::find_active_key() const {
  const auto key = std::ranges::find(keys, KeyRole::kActive, &KeyReport::role);
  return key == keys.end() ? nullptr : &*key;
}

bool KeyringReport::has_valid_key(Fingerprint fingerprint) const {
  return std::ranges::any_of(
      keys, [&](const KeyReport& key) { return key.fingerprint == fingerprint && !key.is_expired; });
}

bool KeyringReport::has_keys_of(const Keyring& keyring) const {
  return std::ranges::equal(keys, keyring.keys, [](const KeyReport& report, const BaseKey& key) {
    return report.fingerprint == derive_fingerprint(key) && report.role == key.role &&
           report.expiry_unix_time_ms == key.expiry_unix_time_ms;
  });
}

bool KeyringReport::forbids_keyring(const Keyring& keyring) const {
  if (keyring.fleet_id != fleet_id || keyring.generation > generation) return false;
  const Fingerprint active = derive_fingerprint(keyring.get_active_key());
  return keyring.generation < generation - 1 ||
         std::ranges::none_of(
             keys,
             [&](const KeyReport& key) { return key.fingerprint == active && !key.expiry_unix_time_ms; });
}

KeyReport make_key_report(const BaseKey& key) {
  return {.fingerprint = derive_fingerprint(key),
          .role = key.role,
          .parameters = key.parameters,
          .expiry_unix_time_ms = key.expiry_unix_time_ms};
}

void to_json(nlohmann::json& json, const KeyReport& report) {
  json = {{"fingerprint", format_fingerprint(report.fingerprint)},
          {"role", get_name(report.role)},
          {"mss", report.parameters.server.mss},
          {"window", report.parameters.server.window},
          {"window_scale", report.parameters.server.window_scale},
          {"validity_s", report.parameters.validity_s},
          {"max_clock_skew_s", report.parameters.max_clock_skew_s},
          {"expiry_unix_time_ms", nullptr},
          {"expired", report.is_expired}};
  for (const auto& [name, option] : kOptionParameters)
    json[name] = (report.parameters.server.disabled_options & option) == 0;
  if (report.expiry_unix_time_ms) json["expiry_unix_time_ms"] = *report.expiry_unix_time_ms;
}

void from_json(const nlohmann::json& json, KeyReport& report) {
  const std::optional<KeyRole> role = find_key_role(json.at("role").get<std::string>());
  if (!role) throw std::runtime_error("unknown key role");
  report = {.fingerprint = Fingerprint{std::stoull(json.at("fingerprint").get<std::string>(), nullptr, 16)},
            .role = *role,
            .parameters = {.server = {.mss = json.at("mss"),
                                      .window = json.at("window"),
                                      .window_scale = json.at("window_scale")},
                           .validity_s = json.at("validity_s"),
                           .max_clock_skew_s = json.at("max_clock_skew_s")},
            .is_expired = json.at("expired")};
  for (const auto& [name, option] : kOptionParameters) {
    if (!json.value(name, true)) report.parameters.server.disabled_options |= option;
  }
  if (const nlohmann::json& expiry = json.at("expiry_unix_time_ms"); !expiry.is_null()) {
    report.expiry_unix_time_ms = expiry.get<int64_t>();
  }
}

void to_json(nlohmann::json& json, const KeyringReport& report) {
  json = {{"fleet_id", report.fleet_id},
          {"generation", report.generation},
          {"keys", report.keys},
          {"unix_time_ms", report.unix_time_ms},
          {"activation_age_ms", report.activation_age_ms},
          {"activation_pending", report.is_activation_pending},
          {"last_read_age_ms", report.last_read_age_ms},
          {"read_error", report.read_error},
          {"read_error_count", report.read_error_count},
          {"clock_step_count", report.clock_step_count}};
  if (report.recorded) json["recorded"] = *report.recorded;
}

void from_json(const nlohmann::json& json, KeyringReport& report) {
  report = {.fleet_id = json.at("fleet_id"),
            .generation = json.at("generation"),
            .keys = json.at("keys"),
            .unix_time_ms = json.at("unix_time_ms"),
            .activation_age_ms = json.at("activation_age_ms"),
            .is_activation_pending = json.value("activation_pending", false),
            .last_read_age_ms = json.at("last_read_age_ms"),
            .read_error = json.at("read_error"),
            .read_error_count = json.at("read_error_count"),
            .clock_step_count = json.at("clock_step_count")};
  if (const auto recorded = json.find("recorded"); recorded != json.end() && !recorded->contains("recorded"))
    report.recorded = std::make_shared<KeyringReport>(recorded->get<KeyringReport>());
}

}  // namespace syntick
