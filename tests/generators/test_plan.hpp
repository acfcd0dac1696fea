#pragma once

#include "model/population.hpp"

namespace syntick::lab {

// A valid plan without traffic, for tests to modify.
inline Plan make_test_plan() {
  return parse_plan(R"({
    "seed": 7, "duration_s": 100,
    "fleet": {"service_endpoints": ["192.0.2.1:443", "192.0.2.2:80", "[2001:db8::1]:443"]},
    "clients": {"source_prefixes": ["240.0.0.0/8", "2001:db8:1::/48"], "source_count": 1000,
                "rtt_ms": [[0, 20]], "request_segments": [64, 200], "response_bytes": 300}})");
}

}  // namespace syntick::lab
