// parse_tcp_options() for BPF, with no branch that depends on an option's kind. A sender could otherwise
// cause a misprediction for each of up to 40 options. Accepts and rejects exactly what that function does.
#pragma once

#include "bpf/helpers.hpp"
#include "packet/segment.hpp"

namespace syntick::bpf {

// By kind: the size is from `minimum` to `minimum + range`.
struct OptionSizes {
  struct {
    uint8_t minimum;
    uint8_t range;
  } kinds[256];
};

constexpr OptionSizes make_option_sizes() {
  OptionSizes sizes{};
  for (auto& kind : sizes.kinds) kind = {2, 255};
  sizes.kinds[kOptionNop] = {1, 0};
  sizes.kinds[kOptionMss] = {4, 0};
  sizes.kinds[kOptionWindowScale] = {3, 0};
  sizes.kinds[kOptionSackPermitted] = {2, 0};
  sizes.kinds[kOptionTimestamps] = {10, 0};
  return sizes;
}
inline constexpr OptionSizes kOptionSizes = make_option_sizes();

// Must be in a map, whose contents the verifier does not track.
class OptionWalker {
 public:
  // Reads up to 8 bytes past kMaxTcpOptionsSize. Does not set `options.timestamp_echo`.
  SYNTICK_INLINE bool parse_options(const uint8_t* data, uint64_t size, TcpOptions& options) {
    SYNTICK_UNROLL
    for (uint32_t offset = 0; offset < kMaxTcpOptionsSize; offset += 8)
      store_raw(steps_ + offset, get_steps(data + offset));
    values_[kOptionMss] = values_[kOptionWindowScale] = values_[kOptionSackPermitted] =
        values_[kOptionTimestamps] = 0;
    uint64_t offset = 0;
#pragma nounroll
    for (uint32_t count = 0; count < kMaxTcpOptionsSize && offset < size; ++count) {
      offset = make_opaque(offset);
      if (offset >= kMaxTcpOptionsSize) return false;  // for the verifier
      const uint64_t kind = data[offset];
      if (kind == kOptionEnd) break;
      const uint64_t step = steps_[offset];
      if (step - kOptionSizes.kinds[kind].minimum > kOptionSizes.kinds[kind].range) return false;
      values_[kind] = load_raw<uint64_t>(data + offset);
      offset += step;
    }
    if (offset > size) return false;
    discard_loaded_values();
    options = {.timestamp_value = to_wire(values_[kOptionTimestamps] >> 16),
               .timestamp_echo = 0,
               .mss = __builtin_bswap16(values_[kOptionMss] >> 16),
               .window_scale = static_cast<uint8_t>(values_[kOptionWindowScale] >> 16),
               .has_mss = values_[kOptionMss] != 0,
               .has_window_scale = values_[kOptionWindowScale] != 0,
               .sack_permitted = values_[kOptionSackPermitted] != 0,
               .has_timestamps = values_[kOptionTimestamps] != 0};
    return true;
  }

 private:
  // For each of 8 bytes, the size of an option that starts there: 1 for a NOP, and otherwise the next byte.
  static SYNTICK_INLINE uint64_t get_steps(const uint8_t* data) {
    constexpr uint64_t kOnes = 0x0101'0101'0101'0101, kLowBits = 0x7f * kOnes;
    const uint64_t kinds = load_raw<uint64_t>(data);
    const uint64_t differences = kinds ^ kOptionNop * kOnes;
    const uint64_t has_size = (((differences & kLowBits) + kLowBits) | differences) >> 7 & kOnes;
    return kinds ^ ((kinds ^ load_raw<uint64_t>(data + 1)) & has_size * 0xff);
  }

  uint8_t steps_[kMaxTcpOptionsSize];
  uint64_t values_[256];  // by kind: the first 8 bytes of its last occurrence
};

}  // namespace syntick::bpf
