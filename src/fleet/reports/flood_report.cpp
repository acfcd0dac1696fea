#include "fleet/reports/flood_report.hpp"

#include <nlohmann/json.hpp>

namespace syntick {
namespace {

template <class Value>
nlohmann::json format_optional(const std::optional<Value>& value) {
  return value ? nlohmann::json(*value) : nlohmann::json();
}

template <class Value>
void parse_optional(const nlohmann::json& json, std::optional<Value>& value) {
  value = json.is_null() ? std::nullopt : std::optional(json.get<Value>());
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FloodComponent, kind, service, peak_rate)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NamedShare, name, share)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FloodComposition, sample_count, packet_count, ports, source_prefixes,
                                   syn_layouts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlayerCounts, observed_ms, connection_count, syn_count, shed_syn_count,
                                   probe_count, failed_probe_count)

void PlayerCounts::add_counts(const PlayerCounts& other) {
  observed_ms += other.observed_ms;
  connection_count += other.connection_count;
  syn_count += other.syn_count;
  shed_syn_count += other.shed_syn_count;
  probe_count += other.probe_count;
  failed_probe_count += other.failed_probe_count;
}

std::optional<double> PlayerCounts::get_connection_rate() const {
  if (observed_ms <= 0) return std::nullopt;
  return 1000 * static_cast<double>(connection_count) / static_cast<double>(observed_ms);
}

void to_json(nlohmann::json& json, const FloodReport& report) {
  json = {{"start_unix_time_ms", report.start_unix_time_ms},
          {"end_unix_time_ms", report.end_unix_time_ms},
          {"ended", report.has_ended},
          {"peak_rate", report.peak_rate},
          {"filtered_unix_time_ms", format_optional(report.filtered_unix_time_ms)},
          {"kinds", report.components},
          {"samples", report.composition},
          {"players", report.players}};
  for (size_t index = 0; index < kDenialNames.size(); ++index)
    json["dropped"][kDenialNames[index]] = report.denials[index];
  json["players"]["connection_rate"] = format_optional(report.players.get_connection_rate());
  json["players"]["earlier_connection_rate"] = format_optional(report.earlier_connection_rate);
  json["players"]["min_connection_rate"] = format_optional(report.min_connection_rate);
}

void from_json(const nlohmann::json& json, FloodReport& report) {
  json.at("start_unix_time_ms").get_to(report.start_unix_time_ms);
  json.at("end_unix_time_ms").get_to(report.end_unix_time_ms);
  json.at("ended").get_to(report.has_ended);
  json.at("peak_rate").get_to(report.peak_rate);
  parse_optional(json.at("filtered_unix_time_ms"), report.filtered_unix_time_ms);
  json.at("kinds").get_to(report.components);
  json.at("samples").get_to(report.composition);
  json.at("players").get_to(report.players);
  const nlohmann::json dropped = json.value("dropped", nlohmann::json::object());
  for (size_t index = 0; index < kDenialNames.size(); ++index)
    report.denials[index] = dropped.value(kDenialNames[index], uint64_t{0});
  parse_optional(json.at("players").at("earlier_connection_rate"), report.earlier_connection_rate);
  parse_optional(json.at("players").at("min_connection_rate"), report.min_connection_rate);
}

}  // namespace syntick
