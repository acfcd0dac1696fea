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
};
inline constexpr uint32_t kProfileCount = sizeof(kProfiles) / sizeof(Profile);

inline constexpr uint32_t kFirstScaledProfile = 8;
static_assert(kProfiles[kFirstScaledProfile - 1].window_scale == kNoWindowScale &&
              kProfiles[kFirstScaledProfile].window_scale != kNoWindowScale);

// The last matching profile: the client's scale if a profile has it, with the highest floor up to `mss`.
constexpr uint32_t find_profile(uint32_t mss, uint32_t window_scale, bool sack_permitted) {
  uint32_t selected = 0;
  for (uint32_t index = 0; index < kProfileCount; ++index) {
    const Profile& profile = kProfiles[index];
    if (profile.mss_floor <= mss && profile.sack_permitted == sack_permitted &&
        (profile.window_scale == kNoWindowScale || profile.window_scale == window_scale)) {
      selected = index;
    }
  }
  return selected;
}

// find_profile() for every input. A row is a window scale with SACK, and the last row is for clients without
// SACK. A column is a step of 4 in the MSS, which separates all floors.
struct ProfileTable {
  static constexpr uint32_t kFirstMss = 1216;
  static constexpr uint32_t kColumnCount = 64;
  static constexpr uint32_t kNoSackRow = kNoWindowScale + 1;
  static constexpr uint32_t kSize = (kNoSackRow + 1) * kColumnCount;

  // A plain struct: clang writes invalid BTF for a global whose type has static or function members.
  struct Entries {
    alignas(64) uint8_t indexes[kSize + 64];  // vector code reads past the last entry
  };

  static constexpr Entries make_entries() {
    Entries entries{};
    for (uint32_t index = 0; index < kSize; ++index) {
      const uint32_t row = index / kColumnCount;
      entries.indexes[index] =
          static_cast<uint8_t>(find_profile(kFirstMss + index % kColumnCount * 4, row, row != kNoSackRow));
    }
    return entries;
  }
};
inline constexpr ProfileTable::Entries kProfileTable = ProfileTable::make_entries();

template <class Lanes, class Word>
SYNTICK_INLINE Word select_profile(Word mss, Word window_scale, Word sack_permitted) {
  const Word row = sack_permitted != 0 ? get_min(window_scale, broadcast<Word>(uint32_t{kNoWindowScale}))
                                       : broadcast<Word>(ProfileTable::kNoSackRow);
  const Word step = (get_max(mss, broadcast<Word>(ProfileTable::kFirstMss)) - ProfileTable::kFirstMss) >> 2;
  const Word column = get_min(step, broadcast<Word>(ProfileTable::kColumnCount - 1));
  return Lanes::look_up(kProfileTable.indexes, row * ProfileTable::kColumnCount + column);
}

}  // namespace syntick
