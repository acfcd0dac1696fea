// A flood as nodes and `syntick watch` report it.
#pragma once

#include <map>
#include <optional>
#include <string>

#include <nlohmann/json_fwd.hpp>

#include "packet/traffic.hpp"

namespace syntick {

struct Flood {
  TrafficKind kind;
  std::string service;  // an address alone for kOtherPort
  uint64_t rate;        // packets of the kind per second, real ones included
  uint64_t peak_rate;
  int64_t start_unix_time_ms;
  std::optional<int64_t> duration_ms{};  // set once it has ended
};

// Packets per second that real connections do not explain, by Flood::service and the name of the kind.
using ExcessRates = std::map<std::string, std::map<std::string, uint64_t>>;

void to_json(nlohmann::json& json, const Flood& flood);
// Empty for a kind that this version does not know.
std::optional<Flood> parse_flood(const nlohmann::json& json);

// "SYN flood on 192.0.2.1:443"
std::string describe_flood(const Flood& flood);
// Logs its start or end, and returns the same as a JSON event.
nlohmann::json log_flood(const Flood& flood);

}  // namespace syntick
