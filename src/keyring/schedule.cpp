#include "keyring/schedule.hpp"

#include <algorithm>

namespace syntick {
namespace {

// The age of the oldest accepted cookie's issue time, on the validator's clock.
int64_t get_lookback_ms(const FleetParameters& parameters) {
  return parameters.get_validity_ms() + 2 * parameters.get_max_clock_skew_ms();
}

// The current slot, then a later one if the next boundary is within twice the skew, then earlier ones.
std::array<int64_t, kMaxLiveSlots> order_live_slots(const FleetParameters& parameters, int64_t unix_time_ms) {
  const int64_t first = get_first_live_slot(parameters, unix_time_ms);
  if (get_slot(parameters, unix_time_ms) == first + 2) return {first + 2, first + 1, first};
  return {first + 1, first + 2, first};
}

void narrow_interval(KeySelection& selection, int64_t begin_unix_time_ms, int64_t end_unix_time_ms) {
  selection.begin_unix_time_ms = std::max(selection.begin_unix_time_ms, begin_unix_time_ms);
  selection.end_unix_time_ms = std::min(selection.end_unix_time_ms, end_unix_time_ms);
}

// The selection changes with the current slot, with the first live slot and at the expiry.
void narrow_interval(KeySelection& selection, const SlotWindow& window, int64_t unix_time_ms) {
  const int64_t slot_length_ms = window.parameters.get_slot_length_ms();
  for (const int64_t offset_ms : {int64_t{0}, get_lookback_ms(window.parameters)}) {
    const int64_t begin_ms =
        get_slot(window.parameters, unix_time_ms - offset_ms) * slot_length_ms + offset_ms;
    narrow_interval(selection, begin_ms, std::min(begin_ms + slot_length_ms, window.expiry_unix_time_ms));
  }
}

}  // namespace

int64_t get_slot(const FleetParameters& parameters, int64_t unix_time_ms) {
  const int64_t slot_length_ms = parameters.get_slot_length_ms();
  return unix_time_ms / slot_length_ms - (unix_time_ms % slot_length_ms < 0 ? 1 : 0);
}

int64_t get_first_live_slot(const FleetParameters& parameters, int64_t unix_time_ms) {
  return get_slot(parameters, unix_time_ms - get_lookback_ms(parameters));
}

int64_t get_delivery_slot(const FleetParameters& parameters, int64_t unix_time_ms) {
  return get_slot(parameters, unix_time_ms + kMaxDeliverySpreadMs);
}

uint32_t KeySchedule::get_issuer_index(int64_t unix_time_ms) const {
  return is_activation_pending && window_count == kMaxBaseKeys &&
                 get_slot(windows[1].parameters, unix_time_ms) <= last_previous_slot
             ? 1
             : 0;
}

KeySelection select_live_keys(const KeySchedule& schedule, int64_t unix_time_ms) noexcept {
  KeySelection selection{
      .keys = {}, .begin_unix_time_ms = std::numeric_limits<int64_t>::min(), .end_unix_time_ms = kNoExpiry};
  uint32_t key_count = 0;
  for (; key_count < schedule.window_count; ++key_count) {
    const SlotWindow& window = schedule.windows[key_count];
    if (unix_time_ms >= window.expiry_unix_time_ms) {
      narrow_interval(selection, window.expiry_unix_time_ms, kNoExpiry);
      break;
    }
    narrow_interval(selection, window, unix_time_ms);
  }

  // Interleaved: both keys' current slots are likelier than either key's older slots.
  for (uint32_t key_index = 0; key_index < key_count; ++key_index) {
    const SlotWindow& window = schedule.windows[key_index];
    uint32_t live_index = (key_index + schedule.get_issuer_index(unix_time_ms)) % key_count;
    for (const int64_t slot : order_live_slots(window.parameters, unix_time_ms)) {
      const int64_t window_index = slot - window.first_slot;
      if (window_index < 0 || window_index >= SlotWindow::kSlotCount) return selection;
      selection.keys.keys[live_index] = {.hash_key = window.hash_keys[window_index],
                                         .slot = slot,
                                         .server = window.parameters.server,
                                         .base_key_index = window.base_key_index};
      live_index += key_count;
    }
  }
  selection.keys.count = key_count * kMaxLiveSlots;
  return selection;
}

}  // namespace syntick
