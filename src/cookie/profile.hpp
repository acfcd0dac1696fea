// The client options that five bits of a cookie can name. Freestanding: also compiled to BPF.
#pragma once

#include "packet/lanes.hpp"

namespace syntick {

inline constexpr uint8_t kNoWindowScale = 15;

struct Profile {
  uint16_t mss_floor;
  uint8_t window_scale;
  bool sack_permitted;
};

// Part of the cookie format. Floors ascend within each combination of scale and SACK.
inline constexpr Profile kProfiles[] = {
    {536, kNoWindowScale, false},
    {1220, kNoWindowScale, false},
    {1360, kNoWindowScale, false},
    {1460, kNoWindowScale, false},
    {536, kNoWindowScale, true},
    {1220, kNoWindowScale, true},
    {1360, kNoWindowScale, true},
    {1460, kNoWindowScale, true},
    {1220, 2, true},
    {1360, 2, true},
    {1460, 2, true},
    {1220, 7, true},
    {1360, 7, true},
    {1460, 7, true},
    {1220, 5, true},
    {1220, 6, true},
    {1220, 9, true},
    {1220, 10, true},
    {536, 8, true},
    {1220, 8, true},
    {1240, 8, true},
    {1280, 8, true},
    {1340, 8, true},
    {1360, 8, true},
    {1380, 8, true},
    {1400, 8, true},
    {1412, 8, true},
    {1440, 8, true},
    {1452, 8, true},
    {1460, 8, true},
    {536, 0, false},
    {1220, 12, true},
};
inline constexpr uint32_t kProfileCount = sizeof(kProfiles) / sizeof(Profile);

inline constexpr uint32_t kFirstScaledProfile = 8;
static_assert(kProfiles[kFirstScaledProfile - 1].window_scale == kNoWindowScale &&
              kProfiles[kFirstScaledProfile].window_scale != kNoWindowScale);

// Says only that both sides scale, so it suits any client whose timestamp echo supplies the rest.
inline constexpr uint32_t kAnyScaleProfile = 30;
// Keeps that profile's possible TSvals within half of the timestamp space, like those of all others: after a
// zero echo, a server needs a timestamp that is not before any of them.
inline constexpr uint32_t kAnyScaleMaxMss = 1535;

// The last profile with the client's SACK, a floor up to `mss`, and the client's scale or none.
constexpr uint32_t find_exact_profile(uint32_t mss, uint32_t window_scale, bool sack_permitted) {
  uint32_t selected = 0;
  for (uint32_t index = 0; index < kProfileCount; ++index) {
    const Profile& profile = kProfiles[index];
    if (index != kAnyScaleProfile && profile.mss_floor <= mss && profile.sack_permitted == sack_permitted &&
        (profile.window_scale == kNoWindowScale || profile.window_scale == window_scale)) {
      selected = index;
    }
  }
  return selected;
}

// The scaled profile that is closest to an offer without overstating it: the highest scale, then floor.
constexpr uint32_t find_scaled_profile(uint32_t mss, uint32_t window_scale, bool sack_permitted) {
  uint32_t selected = kAnyScaleProfile;
  for (uint32_t index = kFirstScaledProfile; index < kProfileCount; ++index) {
    const Profile& profile = kProfiles[index];
    if (profile.mss_floor <= mss && profile.sack_permitted == sack_permitted &&
        profile.window_scale <= window_scale && profile.window_scale >= kProfiles[selected].window_scale) {
      selected = index;
    }
  }
  return selected;
}

// A function of an offer, for every input. A row is a window scale with SACK, and the last row is for clients
// without SACK. A column is a step of 4 in the MSS, which separates all floors.
struct ProfileTable {
  static constexpr uint32_t kFirstMss = 1216;
  static constexpr uint32_t kColumnCount = 64;
  static constexpr uint32_t kNoSackRow = kNoWindowScale + 1;
  static constexpr uint32_t kSize = (kNoSackRow + 1) * kColumnCount;

  // A plain struct: clang writes invalid BTF for a global whose type has static or function members.
  struct Entries {
    alignas(64) uint8_t values[kSize + 64];  // vector code reads past the last entry
  };

  static constexpr Entries make_entries(uint32_t (*get_value)(uint32_t, uint32_t, bool)) {
    Entries entries{};
    for (uint32_t index = 0; index < kSize; ++index) {
      const uint32_t row = index / kColumnCount;
      entries.values[index] =
          static_cast<uint8_t>(get_value(kFirstMss + index % kColumnCount * 4, row, row != kNoSackRow));
    }
    return entries;
  }

  template <class Word>
  static SYNTICK_INLINE Word get_index(Word mss, Word window_scale, Word sack_permitted) {
    const Word row = sack_permitted != 0 ? get_min(window_scale, broadcast<Word>(uint32_t{kNoWindowScale}))
                                         : broadcast<Word>(kNoSackRow);
    const Word step = (get_max(mss, broadcast<Word>(kFirstMss)) - kFirstMss) >> 2;
    return row * kColumnCount + get_min(step, broadcast<Word>(kColumnCount - 1));
  }
};

inline constexpr ProfileTable::Entries kExactProfiles = ProfileTable::make_entries(find_exact_profile);

// Has kProfileCount added where only a timestamp echo makes the profile better than no scaling: a scale that
// is understated by more than 2 gains little (journal/cookie-layout.md).
inline constexpr ProfileTable::Entries kScaledProfiles =
    ProfileTable::make_entries([](uint32_t mss, uint32_t window_scale, bool sack_permitted) {
      const uint32_t index = find_scaled_profile(mss, window_scale, sack_permitted);
      const bool needs_timestamps =
          index == kAnyScaleProfile || window_scale - kProfiles[index].window_scale > 2;
      return needs_timestamps ? index + kProfileCount : index;
    });

}  // namespace syntick
