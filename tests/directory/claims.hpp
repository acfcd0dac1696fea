#pragma once

#include <vector>

#include "base/endpoint.hpp"
#include "cookie/siphash.hpp"
#include "directory/claim.hpp"

namespace syntick::directory {

inline constexpr SipKey kHashKey{1, 2};

// Every fourth is IPv6.
inline Flow make_flow(uint32_t index) {
  static const Flow kFlows[] = {{parse_address("240.0.0.0"), parse_address("192.0.2.1"), 0, 443},
                                {parse_address("2001:db8:c::"), parse_address("2001:db8::1"), 0, 443}};
  Flow flow = kFlows[index % 4 == 3];
  flow.source.words[3] |= htonl(index >> 8);
  flow.source_port = 1024 + (index & 0xff);
  return flow;
}

// The monotonic clock of `open_time_ms` is also the wall clock.
inline std::vector<Claim> make_claims(uint32_t first_index, uint32_t count, int64_t open_time_ms,
                                      bool is_closed = false) {
  std::vector<Claim> claims;
  for (uint32_t index = 0; index < count; ++index)
    claims.push_back({make_flow(first_index + index), is_closed, open_time_ms,
                      static_cast<uint32_t>(open_time_ms / 1000)});
  return claims;
}

}  // namespace syntick::directory
