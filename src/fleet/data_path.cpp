#include "fleet/data_path.hpp"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

namespace syntick {
namespace {

constexpr double kMinExpectedCount = 8;
constexpr double kDroppedShare = 0.75;
constexpr double kMinStandardDeviations = 2;
// An overloaded filter may also fail to reply, so its share of the connections must be all but gone.
constexpr double kSilentFilterLostShare = 0.9;
// Above this many SYNs for each connection, forged SYNs hide the players'.
constexpr double kMaxSynsPerConnection = 5;
constexpr uint64_t kMinPeerCompletionCount = 20;

// A lower bound, since a client may retransmit its SYN.
double estimate_handshakes(const NodeStatus& filter, const Traffic<uint64_t>& counts) {
  if (counts.answered_syns <= counts.completions) return static_cast<double>(counts.answered_syns);
  // A filter of the first revision also counts a connection's first data as a completion.
  return static_cast<double>(counts.completions) / (filter.cookie_revision == 1 ? 2 : 1);
}

}  // namespace

DataPath::DataPath(const FleetView& view, std::vector<size_t> filter_indexes, const TrafficSample& baseline,
                   const TrafficSample& window, SuccessCriterion criterion)
    : view_(view), filter_indexes_(std::move(filter_indexes)), baseline_(baseline), window_(window) {
  const bool is_delivery_enough = criterion == SuccessCriterion::kDelivered;
  const double scale = static_cast<double>(window.duration_ms) /
                       static_cast<double>(std::max<int64_t>(baseline.duration_ms, 1));
  double server_count = 0;
  double observed_count = 0;
  double stalled_baseline_count = 0;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    if (view.statuses[index].node.is_filter) continue;
    ++server_count;
    const std::optional<Traffic<uint64_t>>& counts = window.counts[index];
    if (!counts || (is_delivery_enough && !view.statuses[index].is_ready)) continue;
    ++observed_count;
    const auto count = static_cast<double>(
        std::max(counts->connections_opened, is_delivery_enough ? counts->completions : 0));
    const auto baseline_count = static_cast<double>(baseline.get_counts(index).connections_opened);
    connection_count_ += count;
    server_packet_count_ += counts->service_packets + counts->connections_opened + counts->completions;
    baseline_connection_count_ += baseline_count;
    if (count > 0 || std::min(baseline_count, baseline_count * scale) < kMinExpectedCount) continue;
    stalled_baseline_count += baseline_count;
    stalled_servers_.push_back(
        {view.statuses[index].node.name, "has stopped opening connections, while other servers continue"});
  }
  // A filter's fault affects all servers alike.
  if (connection_count_ < kMinExpectedCount) stalled_servers_.clear();
  if (!stalled_servers_.empty()) baseline_connection_count_ -= stalled_baseline_count;
  observed_server_share_ =
      (observed_count - static_cast<double>(stalled_servers_.size())) / std::max(server_count, 1.0);
  expected_connection_count_ = baseline_connection_count_ * scale;
}

std::string DataPath::describe_connection_rate() const {
  const double duration_s = static_cast<double>(window_.duration_ms) / 1000;
  return fmt::format("the servers' connections fell from {:.0f}/s to {:.0f}/s",
                     expected_connection_count_ / duration_s, connection_count_ / duration_s);
}

std::vector<NodeProblem> DataPath::find_faults() const {
  if (filter_indexes_.empty() || observed_server_share_ == 0) return {};
  if (std::vector<NodeProblem> silent_filters = find_silent_filters(); !silent_filters.empty()) {
    return silent_filters;
  }
  double handshake_count = 0;
  uint64_t passed_syn_count = 0;
  bool is_overloaded = false;
  for (const size_t index : filter_indexes_) {
    const Traffic<uint64_t> counts = window_.get_counts(index);
    handshake_count += estimate_handshakes(view_.statuses[index], counts);
    passed_syn_count += counts.syns - counts.answered_syns - counts.shed_syns;
    is_overloaded |= !window_.counts[index] || window_.counts[index]->overload_events > 0;
  }
  if (observed_server_share_ == 1 && connection_count_ == 0 && handshake_count >= kMinHandshakeCount) {
    return blame_filters(fmt::format(
        "{:.0f} handshakes completed at the filters, but no server opened a connection", handshake_count));
  }
  if (observed_server_share_ == 1 && server_packet_count_ == 0 && passed_syn_count >= kMinHandshakeCount) {
    return blame_filters(
        fmt::format("the filters passed {} SYNs, but no server received a packet", passed_syn_count));
  }
  if (std::vector<NodeProblem> filters = find_filters_without_completions(); !filters.empty()) return filters;
  if (!has_lost_share(kDroppedShare) || (is_overloaded && connection_count_ > 0)) return {};
  // Replayed completions alone prove nothing, so they count only beside a drop in connections.
  if (handshake_count * observed_server_share_ >= (expected_connection_count_ + connection_count_) / 2) {
    return blame_filters("handshakes complete at the filters, but " + describe_connection_rate());
  }
  if (is_overloaded || !do_syns_continue()) return {};
  return blame_filters("players' SYNs reach the filters, but " + describe_connection_rate());
}

bool DataPath::has_lost_share(double share) const {
  if (expected_connection_count_ < kMinExpectedCount) return false;
  const double lost_count = expected_connection_count_ - connection_count_;
  // Both counts are Poisson, and the baseline's error grows with its scaling to the window.
  const double variance =
      expected_connection_count_ * (1 + expected_connection_count_ / baseline_connection_count_);
  return lost_count >= share * expected_connection_count_ / static_cast<double>(filter_indexes_.size()) &&
         lost_count >= kMinStandardDeviations * std::sqrt(variance);
}

// Whether players still send the SYNs that became connections in the baseline.
bool DataPath::do_syns_continue() const {
  double filter_syn_count = 0;
  double server_syn_count = 0;
  for (size_t index = 0; index < view_.statuses.size(); ++index) {
    const auto count = static_cast<double>(baseline_.get_counts(index).syns);
    (view_.statuses[index].node.is_filter ? filter_syn_count : server_syn_count) += count;
  }
  const double baseline_syn_count =
      std::max({filter_syn_count, server_syn_count, baseline_connection_count_});
  if (baseline_syn_count > kMaxSynsPerConnection * baseline_connection_count_) return false;
  double syn_count = 0;
  for (const size_t index : filter_indexes_) syn_count += static_cast<double>(window_.get_counts(index).syns);
  const double expected_syn_count =
      baseline_syn_count * expected_connection_count_ / baseline_connection_count_;
  const double lost_count = expected_connection_count_ - connection_count_;
  return syn_count >= expected_syn_count - lost_count / 2 &&
         syn_count <= kMaxSynsPerConnection * expected_syn_count;
}

std::vector<NodeProblem> DataPath::find_silent_filters() const {
  std::vector<NodeProblem> problems;
  for (const size_t index : filter_indexes_) {
    const NodeStatus& filter = view_.statuses[index];
    if (filter.has_reply()) continue;
    const std::string prefix = "no status reply: " + filter.report.error + ", and ";
    if (has_lost_share(kSilentFilterLostShare)) {
      problems.push_back({filter.node.name, prefix + describe_connection_rate()});
    } else if (filter.is_connection_refused && connection_count_ == 0) {
      problems.push_back({filter.node.name, prefix + "no server opens a connection"});
    }
  }
  return problems;
}

// The router spreads players over all filters, so this needs no baseline and holds under a flood.
std::vector<NodeProblem> DataPath::find_filters_without_completions() const {
  std::vector<NodeProblem> problems;
  uint64_t max_completion_count = 0;
  for (const size_t index : filter_indexes_) {
    const Traffic<uint64_t> counts = window_.get_counts(index);
    max_completion_count = std::max(max_completion_count, counts.completions);
    if (counts.completions == 0 && counts.overload_events == 0 &&
        counts.answered_syns >= kMinPeerCompletionCount) {
      problems.push_back(
          {view_.statuses[index].node.name, "answers SYNs, but only the other filters see completions"});
    }
  }
  const bool has_witness =
      std::min(static_cast<double>(max_completion_count), connection_count_) >= kMinPeerCompletionCount;
  return has_witness ? problems : std::vector<NodeProblem>();
}

// How far a filter's completions and other segments are from its own baseline.
double DataPath::measure_deviation(size_t index) const {
  const double scale = static_cast<double>(window_.duration_ms) / static_cast<double>(baseline_.duration_ms);
  const auto compare_counts = [&](uint64_t count, uint64_t baseline_count) {
    return std::abs(
        std::log((static_cast<double>(count) + 1) / (static_cast<double>(baseline_count) * scale + 1)));
  };
  const Traffic<uint64_t> later = window_.get_counts(index);
  const Traffic<uint64_t> earlier = baseline_.get_counts(index);
  return compare_counts(later.completions, earlier.completions) +
         compare_counts(later.service_packets - later.syns, earlier.service_packets - earlier.syns);
}

// The servers cannot tell which filter a connection crossed. If some still open, the suspect is the filter
// behind which the clients' behaviour changed most: they stall and retransmit.
std::vector<NodeProblem> DataPath::blame_filters(const std::string& reason) const {
  std::vector<size_t> indexes = filter_indexes_;
  if (connection_count_ > expected_connection_count_ / static_cast<double>(4 * indexes.size())) {
    indexes = {std::ranges::max(filter_indexes_, {}, [&](size_t index) { return measure_deviation(index); })};
  }
  std::vector<NodeProblem> problems;
  for (const size_t index : indexes) problems.push_back({view_.statuses[index].node.name, reason});
  return problems;
}

}  // namespace syntick
