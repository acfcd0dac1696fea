#include "fleet/probes/probe_tracker.hpp"

#include <algorithm>

namespace syntick {
namespace {

constexpr int64_t kRecordLifetimeMs = 3500;  // outlasts the slowest exchange

}  // namespace

std::vector<ProbeOutcome> ProbeTracker::update(std::span<const NodeStatus> statuses, int64_t start_ms,
                                               int64_t end_ms, Fingerprint fingerprint, int64_t unix_time_ms,
                                               std::span<const ProbeExchange> exchanges) {
  logs_.resize(statuses.size());
  if (std::exchange(fingerprint_, fingerprint) != fingerprint) key_change_ms_ = end_ms;
  all_complete_since_ms_ = INT64_MIN;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const NodeReport& report = statuses[index].report;
    const bool has_same_time =
        std::abs(report.keyring.unix_time_ms - unix_time_ms) < get_max_probe_age_ms(report.keyring) / 2;
    read_log(index, statuses[index], report.is_authenticated_by(fingerprint) && has_same_time, end_ms);
    if (statuses[index].is_withdrawn()) continue;
    all_complete_since_ms_ = std::max(all_complete_since_ms_, logs_[index].complete_since_ms);
  }

  std::ranges::copy(exchanges, std::back_inserter(pending_exchanges_));
  std::vector<ProbeOutcome> outcomes;
  std::erase_if(pending_exchanges_, [&](const ProbeExchange& exchange) {
    if (exchange.deadline_ms > start_ms) return false;
    // The nodes may have dropped the previous key before they received the probe.
    if (exchange.start_ms >= key_change_ms_) outcomes.push_back(classify_exchange(exchange));
    return true;
  });
  for (; !record_ids_.empty() && record_ids_.front().first < start_ms - kRecordLifetimeMs;
       record_ids_.pop_front())
    records_.erase(record_ids_.front().second);
  std::ranges::sort(outcomes, {}, [](const ProbeOutcome& outcome) {
    return std::pair(outcome.exchange.start_ms, outcome.exchange.id);
  });
  return outcomes;
}

void ProbeTracker::read_log(size_t index, const NodeStatus& status, bool recognizes_probes, int64_t now_ms) {
  LogState& log = logs_[index];
  if (!status.probes || !recognizes_probes) {
    log = {};
    return;
  }
  const ProbeReport& report = *status.probes;
  if (log.log_id != report.log_id || log.end_index != report.first_index) log.complete_since_ms = now_ms;
  log.log_id = report.log_id;
  log.end_index = report.get_end_index();
  for (const ProbeRecord record : report.records) {
    records_.emplace(record.get_id(), NodeRecord{record, index, status.node.is_filter});
    record_ids_.emplace_back(now_ms, record.get_id());
  }
}

// Someone who sees a probe can send copies of it from other sources, which take other paths. Behind a NAT,
// the probe's own source is unknown, and so no record counts unless all agree.
std::vector<ProbeTracker::NodeRecord> ProbeTracker::select_own_records(const ProbeExchange& exchange) const {
  std::vector<NodeRecord> records;
  const auto [first, end] = records_.equal_range(exchange.id);
  std::transform(first, end, std::back_inserter(records), [](const auto& entry) { return entry.second; });
  const auto get_source_hash = [](const NodeRecord& entry) { return entry.record.get_source_hash(); };
  if (std::ranges::adjacent_find(records, std::not_equal_to(), get_source_hash) == records.end())
    return records;
  std::erase_if(records,
                [&](const NodeRecord& entry) { return !entry.record.has_source(exchange.request.flow); });
  return records;
}

ProbeOutcome ProbeTracker::classify_exchange(const ProbeExchange& exchange) const {
  ProbeOutcome outcome{exchange};
  const bool has_syn_ack = exchange.reply >= ProbeReply::kSynAck;
  bool is_last_packet_at_filter = false;
  bool is_last_packet_at_server = false;
  const std::vector<NodeRecord> records = select_own_records(exchange);
  for (const NodeRecord& entry : records) {
    std::optional<size_t>& node_index = entry.is_filter ? outcome.filter_index : outcome.server_index;
    const bool is_last_packet = entry.record.is_completion() == has_syn_ack;
    if (is_last_packet || !node_index) node_index = entry.node_index;
    (entry.is_filter ? is_last_packet_at_filter : is_last_packet_at_server) |= is_last_packet;
    outcome.is_syn_at_server |= !entry.is_filter && !entry.record.is_completion();
  }
  outcome.is_rerouted = outcome.filter_index && std::ranges::none_of(records, [&](const NodeRecord& entry) {
                          return entry.node_index == outcome.filter_index && !entry.record.is_completion();
                        });
  outcome.is_translated = !records.empty() && !records[0].record.has_source(exchange.request.flow);
  const ProbeKind kind = exchange.request.kind;
  // Otherwise the completion missed every server's program, as on an interface that has none.
  const bool is_reset_by_server =
      exchange.reply == ProbeReply::kReset && !have_all_reported_since(exchange.start_ms);
  if (exchange.reply == ProbeReply::kConfirmed) {
    outcome.result = ProbeResult::kSucceeded;
  } else if (exchange.reply == ProbeReply::kRefused) {
    outcome.result = ProbeResult::kRefused;
  } else if (is_last_packet_at_server || is_reset_by_server) {
    const ProbeResult delivered = opens_connection(kind) ? ProbeResult::kNotOpened : ProbeResult::kSucceeded;
    outcome.result = has_syn_ack ? delivered : ProbeResult::kUnanswered;
  } else if (is_last_packet_at_filter) {
    outcome.result =
        has_syn_ack || is_passed_by_filter(kind) ? ProbeResult::kForwardLost : ProbeResult::kReplyLost;
  }
  return outcome;
}

}  // namespace syntick
