// Probes for a node's packet code, without a prober.
#pragma once

#include "probe/log.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {

inline constexpr SipKey kProbeKey{0x1234'5678'9abc'def0, 7};

inline void set_probe_key(ProbeLog& log) {
  log.keys[0][0].store(kProbeKey.low);
  log.keys[0][1].store(kProbeKey.high);
}

// `flags` is kSyn or kAck.
inline Segment make_probe(const Flow& flow, uint8_t flags, ProbeKind kind, uint32_t stamp) {
  Segment segment;
  segment.flow = flow;
  segment.flags = flags;
  segment.window = kProbeWindow;
  segment.sequence = make_probe_sequence(kProbeKey, stamp, kind) + (flags == kSyn ? 0 : 1);
  if (flags != kSyn) stamp += make_completion_offset(kProbeKey, segment.sequence - 1);
  segment.options = {.timestamp_value = stamp,
                     .timestamp_echo = 0,
                     .mss = 1400,
                     .window_scale = 0,
                     .has_mss = true,
                     .has_window_scale = false,
                     .sack_permitted = true,
                     .has_timestamps = true};
  return segment;
}

}  // namespace syntick::test
