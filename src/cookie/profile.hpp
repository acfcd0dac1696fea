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

// find_scaled_profile() for every input. A row is a window scale with SACK, and the last row is for clients
// without SACK. A column is a step of 4 in the MSS, which separates all floors.
struct ProfileTable {
  static constexpr uint32_t kFirstMss = 1216;
  static constexpr uint32_t kColumnCount = 64;
  static constexpr uint32_t kNoSackRow = kNoWindowScale;
  static constexpr uint32_t kSize = (kNoSackRow + 1) * kColumnCount;

  // Flags of an entry, above its profile index.
  static constexpr uint32_t kIsInexact = kProfileCount;
  // A scale that is understated by more than 2 gains little over no scaling (journal/cookie-layout.md).
  static constexpr uint32_t kNeedsTimestamps = 2 * kProfileCount;

  // A plain struct: clang writes invalid BTF for a global whose type has static or function members.
  struct Entries {
    alignas(64) uint8_t values[kSize];
    uint8_t padding[3];  // a gather loads four bytes
  };

  static constexpr Entries make_entries() {
    Entries entries{};
    for (uint32_t index = 0; index < kSize; ++index) {
      const uint32_t row = index / kColumnCount;
      uint32_t value = find_scaled_profile(kFirstMss + index % kColumnCount * 4, row, row != kNoSackRow);
      const uint32_t shortfall = row - kProfiles[value].window_scale;
      if (value == kAnyScaleProfile || shortfall > 2) value |= kIsInexact | kNeedsTimestamps;
      entries.values[index] = static_cast<uint8_t>(shortfall == 0 ? value : value | kIsInexact);
    }
    return entries;
  }
};
inline constexpr ProfileTable::Entries kProfileTable = ProfileTable::make_entries();

template <class Word>
struct ProfileChoice {
  Word index;
  Word is_inexact;  // nonzero if the profile understates the window scale or SACK
};

template <class Lanes, class Word>
SYNTICK_INLINE ProfileChoice<Word> select_profile(Word mss, Word window_scale, Word sack_permitted,
                                                  Word has_timestamps) {
  constexpr uint32_t kFloorCount = kFirstScaledProfile / 2;
  Word unscaled = sack_permitted != 0 ? broadcast<Word>(kFloorCount) : Word{};
  SYNTICK_UNROLL
  for (uint32_t index = 1; index < kFloorCount; ++index)
    unscaled = mss >= kProfiles[index].mss_floor ? unscaled + 1 : unscaled;

  const Word no_sack_row = broadcast<Word>(ProfileTable::kNoSackRow);
  const Word row = sack_permitted != 0 ? get_min(window_scale, no_sack_row) : no_sack_row;
  const Word step = (get_max(mss, broadcast<Word>(ProfileTable::kFirstMss)) - ProfileTable::kFirstMss) >> 2;
  const Word column = get_min(step, broadcast<Word>(ProfileTable::kColumnCount - 1));
  Word entry = Lanes::look_up(kProfileTable.values, row * ProfileTable::kColumnCount + column);
  entry = has_timestamps != 0 ? entry : entry >= ProfileTable::kNeedsTimestamps ? unscaled : entry;
  entry = window_scale >= kNoWindowScale ? unscaled : entry;
  return {.index = entry % kProfileCount, .is_inexact = entry & ProfileTable::kIsInexact};
}

}  // namespace syntick
