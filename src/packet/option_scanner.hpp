// Parses the TCP options of many packets at once, one byte position per step and one packet per byte lane.
// The cost depends on the longest option list alone, so a sender gains nothing by choosing a rare layout.
// Accepts and rejects exactly what parse_tcp_options() does. Freestanding.
#pragma once

#include "packet/lanes.hpp"
#include "packet/segment.hpp"

namespace syntick {

template <class Bytes>
class OptionScanner {
 public:
  // How far scan_position() reads past its position.
  static constexpr int kLookahead = 5;

  // The caller may preset these to the values for absent options.
  Bytes mss[2]{};
  Bytes window_scale{};
  Bytes sack_permitted{};
  Bytes has_timestamps{};
  Bytes timestamp_value[4]{};
  Bytes is_malformed{};

  SYNTICK_INLINE explicit OptionScanner(Bytes options_size) : bytes_left_(options_size) {}

  // Call for positions 0, 1, 2 and so on. Bytes past a packet's options must be zero.
  SYNTICK_INLINE void scan_position(const Bytes* bytes) {
    const Bytes zero{};
    const Bytes length = bytes[1];
    const Bytes kind = bytes_to_skip_ == 0 ? bytes[0] : zero;
    // End-of-options steps by 0, which wraps to a skip past every later position.
    const Bytes step = bytes[0] > kOptionNop ? length : bytes[0];
    bytes_to_skip_ = (bytes_to_skip_ == 0 ? step : bytes_to_skip_) - 1;

    const auto is_mss = kind == kOptionMss;
    const auto is_window_scale = kind == kOptionWindowScale;
    const auto is_sack = kind == kOptionSackPermitted;
    const auto is_timestamps = kind == kOptionTimestamps;
    mss[0] = is_mss ? bytes[2] : mss[0];
    mss[1] = is_mss ? bytes[3] : mss[1];
    window_scale = is_window_scale ? bytes[2] : window_scale;
    sack_permitted = is_sack ? kind : sack_permitted;
    has_timestamps = is_timestamps ? kind : has_timestamps;
    SYNTICK_UNROLL
    for (int index = 0; index < 4; ++index)
      timestamp_value[index] = is_timestamps ? bytes[2 + index] : timestamp_value[index];

    Bytes expected_length = get_max(length, zero + 2);
    expected_length = is_mss ? zero + 4 : expected_length;
    expected_length = is_window_scale ? zero + 3 : expected_length;
    expected_length = is_sack ? zero + 2 : expected_length;
    expected_length = is_timestamps ? zero + 10 : expected_length;
    const Bytes error = (expected_length ^ length) | (get_min(length, bytes_left_) ^ length);
    is_malformed = kind > kOptionNop ? is_malformed | error : is_malformed;
    bytes_left_ -= 1;
  }

 private:
  Bytes bytes_left_;
  Bytes bytes_to_skip_{};
};

}  // namespace syntick
