// The reply to a segment that belongs to no connection.
#pragma once

#include "packet/segment.hpp"

namespace syntick::lab {

// `segment` must have the ACK flag. The RST acknowledges nothing (RFC 9293 section 3.10.7.1).
inline Segment make_reset(const Segment& segment) {
  return {.flow = segment.flow.get_reverse(), .sequence = segment.acknowledgement, .flags = kRst};
}

}  // namespace syntick::lab
