// The SYNs of the client TCP stacks that the lab imitates.
#pragma once

#include <array>
#include <string_view>

#include "model/random.hpp"
#include "packet/write.hpp"

namespace syntick::lab {

enum class Stack : uint8_t { kWindows, kLinux, kApple, kFreeBsd, kMssOnly };
inline constexpr uint32_t kStackCount = 5;

// A SYN arrives with its stack's initial TTL minus this many hops.
inline constexpr uint8_t kMinHopCount = 5;
inline constexpr uint8_t kMaxHopCount = 25;

inline uint8_t draw_hop_count(Random& random) {
  return static_cast<uint8_t>(kMinHopCount + random.draw_below(kMaxHopCount - kMinHopCount + 1));
}

struct SynLayout {
  std::string_view name;
  uint8_t initial_ttl;
  uint8_t flags;
  uint16_t window;
  uint8_t window_scale;  // 0: not offered
  bool sack_permitted;
  uint8_t timestamp_offset;  // of TSval in `options`; 0: not offered
  EncodedOptions options;    // always starts with the MSS option; the MSS and TSval are zero
};

// Indexed by Stack.
inline constexpr std::array<SynLayout, kStackCount> kSynLayouts{{
    {"windows", 128, kSyn, 64240, 8, true, 0, {{2, 4, 0, 0, 1, 3, 3, 8, 1, 1, 4, 2}, 12}},
    {"linux",
     64,
     kSyn,
     64240,
     7,
     true,
     8,
     {{2, 4, 0, 0, 4, 2, 8, 10, 0, 0, 0, 0, 0, 0, 0, 0, 1, 3, 3, 7}, 20}},
    {"apple",
     64,
     kSyn | kEce | kCwr,
     65535,
     6,
     true,
     12,
     {{2, 4, 0, 0, 1, 3, 3, 6, 1, 1, 8, 10, 0, 0, 0, 0, 0, 0, 0, 0, 4, 2, 0, 0}, 24}},
    {"freebsd", 64, kSyn, 65535, 6, true, 12, {{2, 4, 0, 0, 1, 3, 3, 6, 4, 2, 8, 10}, 20}},
    {"mss_only", 64, kSyn, 16384, 0, false, 0, {{2, 4}, 4}},
}};

constexpr const SynLayout& get_syn_layout(Stack stack) { return kSynLayouts[static_cast<size_t>(stack)]; }

// Everything that distinguishes one client's SYN from another's.
struct SynFields {
  Flow flow;
  uint32_t sequence;
  uint32_t timestamp;  // ignored by stacks without timestamps
  uint16_t mss;
  Stack stack;
  uint8_t hop_count;
};

// The SYN as parse_segment() returns it, apart from the offsets.
inline Segment make_syn_segment(const SynFields& fields) {
  const SynLayout& layout = get_syn_layout(fields.stack);
  const bool has_timestamps = layout.timestamp_offset != 0;
  return {.flow = fields.flow,
          .sequence = fields.sequence,
          .window = layout.window,
          .flags = layout.flags,
          .ttl = static_cast<uint8_t>(layout.initial_ttl - fields.hop_count),
          .options = {.timestamp_value = has_timestamps ? fields.timestamp : 0,
                      .timestamp_echo = 0,
                      .mss = fields.mss,
                      .window_scale = layout.window_scale,
                      .has_mss = true,
                      .has_window_scale = layout.window_scale != 0,
                      .sack_permitted = layout.sack_permitted,
                      .has_timestamps = has_timestamps}};
}

// `output` must hold kMaxHeadersSize bytes. Returns the packet's size.
inline uint32_t write_syn(const SynFields& fields, uint8_t* output) {
  const SynLayout& layout = get_syn_layout(fields.stack);
  EncodedOptions options = layout.options;
  store_be16(options.bytes + 2, fields.mss);
  if (layout.timestamp_offset != 0) store_be32(options.bytes + layout.timestamp_offset, fields.timestamp);
  return write_segment(make_syn_segment(fields), options, nullptr, output);
}

}  // namespace syntick::lab
