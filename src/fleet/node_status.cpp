#include "fleet/node_status.hpp"

#include <algorithm>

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
    if (outcome == Outcome::kSynAnswered || outcome == Outcome::kShed || outcome == Outcome::kNoKeyring ||
        outcome == Outcome::kMssTooSmall) {
      counts.syns += count;
    }
    if (outcome == Outcome::kShed) counts.shed_syns = count;
    if (get_verdict(outcome) == Verdict::kDrop) counts.drops += count;
    if (outcome != Outcome::kOtherTraffic) counts.service_packets += count;
  }
  counts.completions = counters.value("completions", nlohmann::json::object()).value("valid", uint64_t{0});
  return counts;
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
  status.readiness_problems = json.value("problems", std::vector<std::string>{});
  json.at("services").get_to(status.services);
  std::ranges::sort(status.services);
  status.counts = parse_counts(json.at("counters"));
  status.report.keyring = keyring;
} catch (const std::exception&) {
  throw std::runtime_error("the response is not a syntick status; check the admin address");
}

std::optional<Traffic<double>> compute_rates(const NodeStatus& earlier, const NodeStatus& later) {
  const int64_t interval_ms = later.report.reply_time_ms - earlier.report.reply_time_ms;
  if (!earlier.has_reply() || !later.has_reply() || interval_ms <= 0) return std::nullopt;
  bool has_restarted = false;
  const auto compute_rate = [&](uint64_t Traffic<uint64_t>::* count) {
    has_restarted |= later.counts.*count < earlier.counts.*count;
    return static_cast<double>(later.counts.*count - earlier.counts.*count) * 1000 /
           static_cast<double>(interval_ms);
  };
  const Traffic<double> rates{.syns = compute_rate(&Traffic<uint64_t>::syns),
                              .shed_syns = compute_rate(&Traffic<uint64_t>::shed_syns),
                              .completions = compute_rate(&Traffic<uint64_t>::completions),
                              .drops = compute_rate(&Traffic<uint64_t>::drops),
                              .service_packets = compute_rate(&Traffic<uint64_t>::service_packets)};
  return has_restarted ? std::nullopt : std::optional(rates);
}

std::vector<NodeReport> get_reports(std::span<const NodeStatus> statuses) {
  std::vector<NodeReport> reports;
  for (const NodeStatus& status : statuses) reports.push_back(status.report);
  return reports;
}

}  // namespace syntick
