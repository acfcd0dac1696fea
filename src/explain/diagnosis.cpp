#include "explain/diagnosis.hpp"

#include "keyring/derive.hpp"
#include "keyring/state.hpp"

namespace syntick {

std::string_view get_name(CookieStatus status) {
  constexpr std::array<std::string_view, 7> kNames = {
      "valid", "expired", "from_future", "retired_key", "bad_timestamp", "later_segment", "unknown"};
  return kNames.at(static_cast<size_t>(status));
}

LiveKeys CookieDiagnoser::get_live_keys(int64_t unix_time_ms) {
  if (!selection_.covers(unix_time_ms)) {
    // A new state for each time, because a capture's times may go back and a node's expiry does not.
    KeyringState state;
    state.accept_keyring(keyring_, {unix_time_ms, 0});
    selection_ = select_live_keys(state.get_schedule(), unix_time_ms);
    if (state.get_schedule().window_count < keyring_.keys.size()) {
      selection_.begin_unix_time_ms = std::max(selection_.begin_unix_time_ms, unix_time_ms);
    }
  }
  return selection_.keys;
}

Diagnosis CookieDiagnoser::diagnose_completion(const Segment& completion, int64_t unix_time_ms) {
  const LiveKeys keys = get_live_keys(unix_time_ms);
  Segment without_timestamps = completion;
  without_timestamps.options.has_timestamps = false;
  Handshake handshake{};
  for (const auto& [segment, status] :
       {std::pair{completion, CookieStatus::kValid}, {without_timestamps, CookieStatus::kBadTimestamp}}) {
    if (validate_completion(keys, segment, handshake)) {
      return {status, describe_origin(keys.keys[handshake.live_key_index], handshake, unix_time_ms)};
    }
  }
  if (const std::optional<Diagnosis> diagnosis = search_slots(completion, unix_time_ms)) return *diagnosis;
  const bool is_later_segment = responder_.search_cookie(keys, completion, -1, keys.keys[0].server.window);
  return {is_later_segment ? CookieStatus::kLaterSegment : CookieStatus::kUnknown};
}

const SipKey& CookieDiagnoser::get_slot_key(size_t key_index, int64_t slot) {
  const auto [entry, is_new] = slot_keys_.try_emplace({key_index, slot});
  if (is_new) entry->second = derive_slot_key(keyring_.keys[key_index], slot);
  return entry->second;
}

std::optional<Diagnosis> CookieDiagnoser::search_slots(const Segment& completion, int64_t unix_time_ms) {
  for (size_t key_index = 0; key_index < keyring_.keys.size(); ++key_index) {
    const BaseKey& base_key = keyring_.keys[key_index];
    const int64_t current_slot = get_slot(base_key.parameters, unix_time_ms);
    for (int64_t slot = current_slot - kSearchedSlotCount; slot <= current_slot + kSearchedSlotCount;
         ++slot) {
      const SlotKey key = {get_slot_key(key_index, slot), slot, base_key.parameters.server,
                           static_cast<uint8_t>(key_index)};
      Handshake handshake{};
      if (!validate_completion({{key}, 1}, completion, handshake)) continue;
      CookieStatus status = slot > current_slot ? CookieStatus::kFromFuture : CookieStatus::kExpired;
      if (unix_time_ms >= base_key.expiry_unix_time_ms.value_or(kNoExpiry))
        status = CookieStatus::kRetiredKey;
      return Diagnosis{status, describe_origin(key, handshake, unix_time_ms)};
    }
  }
  return std::nullopt;
}

CookieOrigin CookieDiagnoser::describe_origin(const SlotKey& key, const Handshake& handshake,
                                              int64_t unix_time_ms) const {
  const BaseKey& base_key = keyring_.keys[key.base_key_index];
  const int64_t slot_length_ms = base_key.parameters.get_slot_length_ms();
  const int64_t max_age_ms = unix_time_ms - key.slot * slot_length_ms;
  return {derive_fingerprint(base_key), key.slot, max_age_ms - slot_length_ms, max_age_ms, handshake};
}

}  // namespace syntick
