// The packets that filters drop by their screening and their limits.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace syntick {

// Their outcomes.
inline constexpr std::array<const char*, 4> kDenialNames = {"screened", "source_limited", "blocked_source",
                                                            "other_port_limited"};
template <class Value>
using Denials = std::array<Value, kDenialNames.size()>;

// "120 screened segments; 7 SYNs of blocked sources", or "none".
std::string describe_denials(const Denials<uint64_t>& counts);

}  // namespace syntick
