// Slot keys derived ahead of time, and the selection of those that are live at one instant.
#pragma once

#include <limits>

#include "keyring/keyring.hpp"

namespace syntick {

inline constexpr int64_t kNoExpiry = std::numeric_limits<int64_t>::max();
inline constexpr int64_t kMaxDeliverySpreadMs = 2000;  // from a publication until the last node has read it

// One base key's slot keys around the present. The margins cover small clock steps and a late refresh.
struct SlotWindow {
  static constexpr int64_t kMarginSlotCount = 2;
  static constexpr int64_t kSlotCount = kMaxLiveSlots + 2 * kMarginSlotCount;

  SipKey hash_keys[kSlotCount];
  int64_t first_slot;
  int64_t expiry_unix_time_ms;
  Fingerprint fingerprint;
  FleetParameters parameters;
  uint8_t base_key_index;
};

// The active key's window comes first.
struct KeySchedule {
  SlotWindow windows[kMaxBaseKeys];
  uint32_t window_count;
  bool is_activation_pending;
  int64_t last_previous_slot;  // up to which the previous key still issues, if `is_activation_pending`

  // The index of the window that issues cookies.
  uint32_t get_issuer_index(int64_t unix_time_ms) const;
};

// `keys` is the selection for every time in [begin_unix_time_ms, end_unix_time_ms).
struct KeySelection {
  LiveKeys keys;
  int64_t begin_unix_time_ms;
  int64_t end_unix_time_ms;

  bool covers(int64_t unix_time_ms) const {
    return begin_unix_time_ms <= unix_time_ms && unix_time_ms < end_unix_time_ms;
  }
};

int64_t get_slot(const FleetParameters& parameters, int64_t unix_time_ms);
int64_t get_first_live_slot(const FleetParameters& parameters, int64_t unix_time_ms);
// The slot by whose end all nodes have a keyring that is published while no clock is past `unix_time_ms`.
int64_t get_delivery_slot(const FleetParameters& parameters, int64_t unix_time_ms);

// Selects no key at all if a live slot is outside its window. Does not allocate.
KeySelection select_live_keys(const KeySchedule& schedule, int64_t unix_time_ms) noexcept;

}  // namespace syntick
