#include "node/flood.hpp"

#include <nlohmann/json.hpp>

#include "base/log.hpp"

namespace syntick {

void to_json(nlohmann::json& json, const Flood& flood) {
  json = {{"kind", kTrafficKindNames[static_cast<size_t>(flood.kind)]},
          {"service", flood.service},
          {"rate", flood.rate},
          {"peak_rate", flood.peak_rate},
          {"start_unix_time_ms", flood.start_unix_time_ms}};
}

std::optional<Flood> parse_flood(const nlohmann::json& json) {
  for (uint32_t kind = 0; kind < kFloodKindCount; ++kind) {
    if (json.at("kind") != kTrafficKindNames[kind]) continue;
    return Flood{static_cast<TrafficKind>(kind), json.at("service"), json.at("rate"), json.at("peak_rate"),
                 json.at("start_unix_time_ms")};
  }
  return std::nullopt;
}

std::string describe_flood(const Flood& flood) {
  constexpr const char* kTitles[kFloodKindCount] = {"SYN", "ACK", "RST", "SYN-ACK", "other-port"};
  return fmt::format("{} flood on {}", kTitles[static_cast<size_t>(flood.kind)], flood.service);
}

nlohmann::json log_flood(const Flood& flood) {
  nlohmann::json event = flood;
  event["event"] = flood.duration_ms ? "flood_ended" : "flood_started";
  if (flood.duration_ms) {
    event["duration_ms"] = *flood.duration_ms;
    log_warning("{} ended after {:.0f} s; peak {} packets/s", describe_flood(flood),
                static_cast<double>(*flood.duration_ms) / 1000, flood.peak_rate);
  } else {
    log_warning("{} started; peak so far {} packets/s", describe_flood(flood), flood.peak_rate);
  }
  return event;
}

}  // namespace syntick
