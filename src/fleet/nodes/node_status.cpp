#include "fleet/nodes/node_status.hpp"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "responder/outcome.hpp"

namespace syntick {
namespace {

constexpr int kMaxJsonDepth = 16;
constexpr int64_t kMaxTimeMs = int64_t{1} << 53;  // keeps sums of times far from overflow

// Bounds the depth, and keeps a reply that is not yet authenticated from controlling the terminal.
bool screen_json(int depth, nlohmann::json::parse_event_t /*event*/, nlohmann::json& value) {
  if (depth > kMaxJsonDepth) throw std::runtime_error("nested too deeply");
  if (value.is_string()) {
    const auto is_control = [](unsigned char character) { return character < ' ' || character == 0x7f; };
    std::ranges::replace_if(value.get_ref<std::string&>(), is_control, ' ');
  }
  return true;
}

Traffic<uint64_t> parse_counts(const nlohmann::json& counters) {
  Traffic<uint64_t> counts;
  const nlohmann::json packets = counters.value("packets", nlohmann::json::object());
  for (uint32_t index = 0; index < kOutcomeCount; ++index) {
    const auto outcome = static_cast<Outcome>(index);
    const uint64_t count = packets.value(kOutcomeNames[index], uint64_t{0});
    if (is_syn_outcome(outcome)) counts.syns += count;
    if (outcome == Outcome::kShed) counts.shed_syns = count;
    if (get_verdict(outcome) == Verdict::kDrop) counts.drops += count;
    if (outcome != Outcome::kOtherTraffic) counts.service_packets += count;
  }
  for (size_t index = 0; index < kDenialNames.size(); ++index)
    counts.denials[index] = packets.value(kDenialNames[index], uint64_t{0});
  // A kernel server counts here what its BPF program leaves to Linux.
  const nlohmann::json steering = counters.value("steering", nlohmann::json::object());
  for (const char* name : {"linux_handshake", "syn_accept_queue_full"})
    counts.syns += steering.value(name, uint64_t{0});
  for (const char* name :
       {"linux_handshake", "syn_accept_queue_full", "existing_socket", "no_listener", "unprotected"}) {
    counts.service_packets += steering.value(name, uint64_t{0});
  }
  const nlohmann::json completions = counters.value("completions", nlohmann::json::object());
  counts.completions = completions.value("valid", uint64_t{0});
  counts.queue_overflows = counters.value("queue_overflows", uint64_t{0});
  counts.connections_opened =
      counters.value("connections_opened", counters.value("connections_accepted", uint64_t{0}));
  return counts;
}

std::vector<Flood> parse_floods(const nlohmann::json& array) {
  std::vector<Flood> floods;
  for (const nlohmann::json& element : array) {
    if (std::optional<Flood> flood = parse_flood(element)) floods.push_back(std::move(*flood));
  }
  return floods;
}

void parse_screening(const nlohmann::json& screening, const nlohmann::json& peers, NodeStatus& status) {
  const std::string state = screening.at("state");
  status.can_screen = state == "ready" || state == "screening";
  peers.get_to(status.followed_servers);
  for (const std::string endpoint : screening.at("unlisted_servers")) {
    status.followed_servers.push_back(endpoint);
    status.directory_problems.push_back(
        fmt::format("its `peer` lacks {}, which the servers list; add it", endpoint));
  }
  std::ranges::sort(status.followed_servers);
  const std::vector<std::string> problems = screening.at("problems");
  if (status.can_screen && !problems.empty()) status.directory_problems.push_back(problems.front());
  if (state != "incomplete") return;
  status.directory_problems.push_back("its directory is incomplete, so it would pass forged ACKs and RSTs" +
                                      (problems.empty() ? "" : ": " + problems.front()));
}

Traffic<uint64_t> subtract_probes(const Traffic<uint64_t>& counts, const NodeStatus& status) {
  if (!status.probes) return counts;
  Traffic<uint64_t> probe_counts;
  for (const ProbeRecord record : status.probes->records) {
    const bool is_connection = record.is_completion() && opens_connection(record.get_kind());
    if (!record.is_completion()) ++probe_counts.syns;
    if (is_connection || (record.is_completion() && status.is_filter)) ++probe_counts.completions;
    if (is_connection) ++probe_counts.connections_opened;
  }
  // A filter sheds the probes that the network duplicates.
  probe_counts.shed_syns = (probe_counts.syns + 19) / 20;
  return combine_traffic<uint64_t>(
      counts, probe_counts, [](uint64_t count, uint64_t part) { return count - std::min(count, part); });
}

}  // namespace

void parse_status_body(std::string_view body, NodeStatus& status) try {
  const nlohmann::json json = nlohmann::json::parse(body, screen_json);
  const KeyringReport keyring = json.at("keyring");
  for (const int64_t time_ms : {keyring.unix_time_ms, keyring.activation_age_ms}) {
    if (time_ms < 0 || time_ms > kMaxTimeMs) throw std::out_of_range("time");
  }
  status.is_filter = json.at("role") == "filter";
  status.is_ready = json.at("ready");
  status.is_draining = json.value("draining", false);
  status.is_on_standby = json.value("on_standby", false);
  if (const auto screening = json.find("screening"); screening != json.end() && screening->is_object())
    parse_screening(*screening, json.at("peer"), status);
  status.is_tunnel = status.is_filter && !json.contains("max_mss");
  status.readiness_problems = json.value("problems", std::vector<std::string>{});
  if (const auto directory = json.find("directory"); directory != json.end() && directory->is_object()) {
    for (const nlohmann::json& peer : directory->at("peers"))
      status.current_peer_count += peer.at("state") == "current" ? 1 : 0;
    for (const char* name : {"problems", "notes"}) {
      for (const nlohmann::json& text : directory->at(name)) status.directory_problems.push_back(text);
    }
    status.feed_endpoint = directory->value("endpoint", "");
  } else {
    status.feed_endpoint.reset();
  }
  status.is_simulated = !status.is_filter && !json.contains("kernel");
  json.at("services").get_to(status.services);
  std::ranges::sort(status.services);
  status.uptime_ms = std::llround(json.value("uptime_seconds", 0.0) * 1000);
  status.cookie_revision = json.value("cookie_revision", int64_t{1});
  if (const auto max_mss = json.find("max_mss"); max_mss != json.end() && !max_mss->is_null()) {
    status.max_mss = max_mss->get<int64_t>();
  }
  for (const auto& [name, option] : kOptionParameters) {
    if (json.contains("tcp_options") && !json.at("tcp_options").value(name, true))
      status.disabled_tcp_options |= option;
  }
  status.floods = parse_floods(json.value("floods", nlohmann::json::array()));
  status.excess_rates = json.value("excess_rates", ExcessRates{});
  if (json.contains("probes")) status.probes = json.at("probes").get<ProbeReport>();
  status.service_connections = json.value("service_connections", std::map<std::string, uint64_t>{});
  status.counts = parse_counts(json.at("counters"));
  status.limits_other_ports = json.at("counters").value("max_other_port_rate", 0.0) > 0;
  const nlohmann::json traffic = json.value("traffic", nlohmann::json::object());
  for (uint32_t kind = 0; kind < kFloodKindCount; ++kind)
    status.counts.kinds[kind] = traffic.value(kTrafficKindNames[kind], uint64_t{0});
  status.report.keyring = keyring;
} catch (const std::exception&) {
  throw std::runtime_error("the response is not a syntick status; check the admin address");
}

std::optional<Traffic<uint64_t>> subtract_counts(const NodeStatus& earlier, const NodeStatus& later) {
  if (!earlier.has_reply() || !later.has_reply()) return std::nullopt;
  bool has_restarted = later.uptime_ms < earlier.uptime_ms;
  const auto counts =
      combine_traffic<uint64_t>(earlier.counts, later.counts, [&](uint64_t start, uint64_t end) {
        has_restarted |= end < start;
        return end - start;
      });
  return has_restarted ? std::nullopt : std::optional(subtract_probes(counts, later));
}

std::optional<Traffic<double>> compute_rates(const NodeStatus& earlier, const NodeStatus& later) {
  const int64_t interval_ms = later.report.reply_time_ms - earlier.report.reply_time_ms;
  const std::optional<Traffic<uint64_t>> counts = subtract_counts(earlier, later);
  if (!counts || interval_ms <= 0) return std::nullopt;
  return combine_traffic<double>(*counts, {}, [&](uint64_t count, uint64_t) {
    return static_cast<double>(count) * 1000 / static_cast<double>(interval_ms);
  });
}

std::vector<NodeReport> get_reports(std::span<const NodeStatus> statuses) {
  std::vector<NodeReport> reports;
  for (const NodeStatus& status : statuses) reports.push_back(status.report);
  return reports;
}

}  // namespace syntick
