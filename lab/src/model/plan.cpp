#include "model/plan.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "base/file.hpp"
#include "model/game_protocol.hpp"
#include "model/lab_addresses.hpp"

namespace syntick::lab {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxPlanSize = 1 << 24;
constexpr double kMaxRate = 1e10;
constexpr uint32_t kMaxCount = 1 << 28;
constexpr double kMaxWeight = 1e18;

template <class Number>
Number check_range(const Json& value, std::string_view key, double minimum, double maximum) {
  if (!value.is_number() || value.get<double>() < minimum || value.get<double>() > maximum) {
    throw InputError(
        fmt::format("{} is {}; expected a number from {} to {}", key, value.dump(), minimum, maximum));
  }
  return value.get<Number>();
}

bool has_key(const Json& table, const char* key) { return table.contains(key) && !table.at(key).is_null(); }

// The member `key`, or an empty value that iterates as no elements.
Json get_member(const Json& table, const char* key) { return has_key(table, key) ? table.at(key) : Json(); }

// Leaves `target` unchanged if `key` is absent.
template <class Number>
void read_number(const Json& table, const char* key, double minimum, double maximum, Number& target) {
  if (has_key(table, key)) target = check_range<Number>(table.at(key), key, minimum, maximum);
}

// Replaces `target` if `key` is a non-empty array.
template <class Element, class Parser>
void read_array(const Json& table, const char* key, std::vector<Element>& target, Parser parse_element) {
  const Json elements = get_member(table, key);
  if (!elements.empty()) target.clear();
  for (const Json& element : elements) target.push_back(parse_element(element));
}

// `names` is in the order of the enumerators.
template <class Enum, class Names = std::initializer_list<std::string_view>>
void read_enum(const Json& table, const char* key, const Names& names, Enum& target) {
  if (!has_key(table, key)) return;
  const auto name = table.at(key).get<std::string>();
  const auto* match = std::ranges::find(names, name);
  if (match == names.end()) {
    throw InputError(fmt::format("{} is \"{}\"; expected one of {}", key, name, fmt::join(names, ", ")));
  }
  target = static_cast<Enum>(match - names.begin());
}

Interval read_interval(const Json& table) {
  const Json& bounds = table.at("interval_s");
  const auto start_s = check_range<double>(bounds.at(0), "start of interval_s", 0, kMaxPlanTimeS);
  return {start_s, check_range<double>(bounds.at(1), "end of interval_s", start_s, kMaxPlanTimeS)};
}

Prefix parse_source_prefix(const Json& text) {
  const Prefix prefix = parse_prefix(text.get<std::string>());
  if (!is_lab_prefix(prefix.address, prefix.length - (prefix.address.is_ipv4() ? 96 : 0))) {
    throw InputError(
        fmt::format("source prefix {} is outside the lab ranges {}", text.dump(), kLabRangesText));
  }
  return prefix;
}

Endpoint parse_service_endpoint(const Json& text) {
  const Endpoint endpoint = parse_endpoint(text.get<std::string>());
  if (!is_lab_address(endpoint.address)) {
    throw InputError(
        fmt::format("service endpoint {} is outside the lab ranges {}", text.dump(), kLabRangesText));
  }
  return endpoint;
}

void read_stack_mix(const Json& weights, ClientsPlan& clients) {
  if (weights.empty()) return;
  clients.stack_mix = {};
  for (const auto& [name, weight] : weights.items()) {
    const auto* layout = std::ranges::find(kSynLayouts, name, &SynLayout::name);
    if (layout == kSynLayouts.end())
      throw InputError(fmt::format("stack_mix has the unknown stack {}", name));
    clients.stack_mix[layout - kSynLayouts.begin()] = check_range<double>(weight, name, 0, kMaxWeight);
  }
}

ClientsPlan parse_clients(const Json& table) {
  ClientsPlan clients;
  clients.source_prefixes = {parse_prefix("240.0.0.0/4"), parse_prefix("2001:db8:8000::/33")};
  read_array(table, "arrival_rate", clients.arrival_rate, [](const Json& pair) {
    return RateStep{check_range<double>(pair.at(0), "start_s of arrival_rate", 0, kMaxPlanTimeS),
                    check_range<double>(pair.at(1), "arrival_rate", 0, kMaxRate)};
  });
  std::ranges::sort(clients.arrival_rate, {}, &RateStep::start_s);
  read_number(table, "burst_size", 1, 1e6, clients.burst_size);
  read_array(table, "source_prefixes", clients.source_prefixes, parse_source_prefix);
  read_number(table, "source_count", 1, kMaxCount, clients.source_count);
  read_number(table, "source_zipf", 0, 100, clients.source_zipf);
  read_number(table, "ipv6_fraction", 0, 1, clients.ipv6_fraction);
  read_stack_mix(get_member(table, "stack_mix"), clients);
  read_array(table, "mss_mix", clients.mss_mix, [](const Json& pair) {
    return MssWeight{check_range<uint16_t>(pair.at(0), "MSS of mss_mix", 1, UINT16_MAX),
                     check_range<double>(pair.at(1), "weight of mss_mix", 0, kMaxWeight)};
  });
  read_array(table, "rtt_ms", clients.rtt_ms, [](const Json& pair) {
    return RttQuantile{check_range<double>(pair.at(0), "quantile of rtt_ms", 0, 1),
                       check_range<double>(pair.at(1), "rtt_ms", 0, 60'000)};
  });
  std::ranges::sort(clients.rtt_ms, {},
                    [](const RttQuantile& point) { return std::pair(point.quantile, point.rtt_ms); });
  read_number(table, "loss", 0, 1, clients.impairments.loss);
  read_number(table, "reorder", 0, 1, clients.impairments.reorder);
  read_number(table, "duplicate", 0, 1, clients.impairments.duplicate);
  read_array(table, "request_segments", clients.request_segments, [](const Json& size) {
    return check_range<uint32_t>(size, "request_segments", 1, kMaxGameMessageSize);
  });
  read_number(table, "response_bytes", 1, kMaxGameMessageSize, clients.response_bytes);
  read_number(table, "lifetime_s", 0, 1e9, clients.lifetime_s);
  return clients;
}

SessionsPlan parse_sessions(const Json& table) {
  SessionsPlan sessions;
  read_number(table, "count", 0, kMaxCount, sessions.count);
  read_number(table, "request_rate", 0, kMaxRate, sessions.request_rate);
  read_number(table, "message_bytes", 1, kMaxGameMessageSize, sessions.message_bytes);
  read_number(table, "request_zipf", 0, 100, sessions.request_zipf);
  return sessions;
}

FloodPlan parse_flood(const Json& table, const Plan& plan) {
  FloodPlan flood{.interval = read_interval(table), .source_prefixes = plan.clients.source_prefixes};
  read_enum(table, "kind", kFloodKindNames, flood.kind);
  read_number(table, "rate_pps", 0, kMaxRate, flood.rate_pps);
  if (const Json pulse = get_member(table, "pulse_s"); !pulse.empty()) {
    flood.pulse_on_s = check_range<double>(pulse.at(0), "on time of pulse_s", 1e-6, kMaxPlanTimeS);
    flood.pulse_off_s = check_range<double>(pulse.at(1), "off time of pulse_s", 0, kMaxPlanTimeS);
  }
  read_enum(table, "layout", {"client_mix", "no_options", "unusual_options", "ip_options", "payload"},
            flood.layout);
  read_enum(table, "source", {"random", "client_addresses", "session_tuples"}, flood.source);
  read_array(table, "source_prefixes", flood.source_prefixes, parse_source_prefix);
  read_number(table, "tuple_count", 0, 1e18, flood.tuple_count);
  flood.sent_twice = has_key(table, "sent_twice") && table.at("sent_twice").get<bool>();
  read_number(table, "idle_duration_s", 0, 1e9, flood.idle_duration_s);
  if (flood.source == FloodSource::kSessionTuples && plan.sessions.count == 0) {
    throw InputError("flood source is \"session_tuples\", but sessions.count is 0");
  }
  return flood;
}

ProbePlan parse_probe(const Json& table) {
  ProbePlan probe{.interval = read_interval(table)};
  read_number(table, "count", 0, kMaxCount, probe.count);
  read_number(table, "delay_s", 0, kMaxPlanTimeS, probe.delay_s);
  read_enum(
      table, "mode",
      {"delay_completion", "drop_first_segment", "other_server", "reuse_tuple", "wrong_tuple", "old_secret"},
      probe.mode);
  read_enum(table, "expected", {"accept", "reject", "report"}, probe.expected);
  return probe;
}

}  // namespace

double FloodPlan::count_due_packets(double time_s) const {
  const double elapsed_s = std::clamp(time_s, interval.start_s, interval.end_s) - interval.start_s;
  const double period_s = pulse_on_s + pulse_off_s;
  const double period_count = std::floor(elapsed_s / period_s);
  return rate_pps * (period_count * pulse_on_s + std::min(elapsed_s - period_count * period_s, pulse_on_s));
}

double FloodPlan::find_due_time_s(double count) const {
  const double on_time_s = count / rate_pps;
  return interval.start_s + on_time_s + std::floor(on_time_s / pulse_on_s) * pulse_off_s;
}

Plan parse_plan(std::string_view json_text) try {
  const Json root = Json::parse(json_text);
  Plan plan;
  if (has_key(root, "seed")) plan.seed = root.at("seed").get<uint64_t>();
  plan.duration_s = check_range<double>(root.at("duration_s"), "duration_s", 0, kMaxPlanTimeS);
  read_array(root.at("fleet"), "service_endpoints", plan.service_endpoints, parse_service_endpoint);
  if (plan.service_endpoints.empty()) throw InputError("fleet.service_endpoints is empty");
  plan.clients = parse_clients(get_member(root, "clients"));
  plan.sessions = parse_sessions(get_member(root, "sessions"));
  read_array(root, "flood", plan.floods, [&](const Json& table) { return parse_flood(table, plan); });
  read_array(root, "probe", plan.probes, parse_probe);
  return plan;
} catch (const Json::exception& error) {
  throw InputError(fmt::format("invalid plan: {}", error.what()));
}

Plan read_plan(const std::string& path) { return parse_plan(read_file(path, kMaxPlanSize)); }

}  // namespace syntick::lab
