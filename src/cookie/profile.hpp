// The client options that five bits of a cookie can name. Freestanding: also compiled to BPF.
#pragma once

#include "packet/bytes.hpp"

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

// The last matching profile: the client's scale if a profile has it, with the highest floor up to `mss`.
SYNTICK_INLINE constexpr uint32_t select_profile(uint32_t mss, uint32_t window_scale, bool sack_permitted) {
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

}  // namespace syntick
