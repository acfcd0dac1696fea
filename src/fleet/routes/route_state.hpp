// Whether the router sends traffic through a filter, and if not, why.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace syntick {

enum class RouteState : uint8_t {
  kUnknown,
  kInPath,
  kEjected,    // by `watch` or an emergency rotation, until it passes every check
  kRemoved,    // by the operator; takes precedence over kEjected
  kAbsent,     // not announced
  kWithdrawn,  // a server that the router no longer uses
  kIdle,       // only in reports: kEjected by `auto_insert`, until the next flood
};

inline constexpr std::string_view kRouteStateNames[] = {"unknown", "in_path",   "ejected", "removed",
                                                        "absent",  "withdrawn", "idle"};

inline std::string_view get_name(RouteState state) { return kRouteStateNames[static_cast<size_t>(state)]; }

// By filter name.
using RouteStates = std::map<std::string, RouteState>;

inline RouteState get_route_state(const RouteStates& states, const std::string& name) {
  const auto entry = states.find(name);
  return entry == states.end() ? RouteState::kUnknown : entry->second;
}

}  // namespace syntick
