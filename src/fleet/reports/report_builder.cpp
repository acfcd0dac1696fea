#include "fleet/reports/report_builder.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "node/flood_detector.hpp"

namespace syntick {
namespace {

constexpr size_t kMaxRecentPollCount = 240;  // a minute
constexpr size_t kMaxComponentCount = 32;

void add_denials(Denials<uint64_t>& totals, const Denials<uint64_t>& counts) {
  std::ranges::transform(totals, counts, totals.begin(), std::plus());
}

}  // namespace

PollRecord make_poll_record(const FleetView& view, const RouteStates& routes, int64_t unix_time_ms) {
  PollRecord poll{unix_time_ms, {}, false};
  uint64_t syn_counts[2]{};  // of the servers, of the filters
  uint64_t server_count = 0;
  uint64_t reporting_count = 0;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    poll.is_filtered |= view.is_in_path(index, routes);
    syn_counts[status.node.is_filter ? 1 : 0] += view.traffic.get_counts(index).syns;
    poll.counts.shed_syn_count += view.traffic.get_counts(index).shed_syns;
    add_denials(poll.denials, view.traffic.get_counts(index).denials);
    if (status.node.is_filter || status.is_withdrawn()) continue;
    ++server_count;
    reporting_count += view.traffic.counts[index] ? 1 : 0;
  }
  poll.counts.syn_count = std::ranges::max(syn_counts);
  if (reporting_count == 0) return poll;
  // A server that is too busy to reply counts as an average one.
  poll.counts.connection_count = view.traffic.count_connections() * server_count / reporting_count;
  poll.counts.observed_ms = view.traffic.duration_ms;
  return poll;
}

bool ReportBuilder::update(const PollRecord& poll, std::span<const Flood> floods) {
  recent_polls_.push_back(poll);
  if (recent_polls_.size() > kMaxRecentPollCount) recent_polls_.pop_front();
  if (floods.empty()) {
    if (is_open_) report_->has_ended = true;
    return std::exchange(is_open_, false);
  }
  const bool is_new = !std::exchange(is_open_, true);
  if (is_new)
    start_report(std::min(poll.unix_time_ms,
                          std::ranges::min(floods, {}, &Flood::start_unix_time_ms).start_unix_time_ms));
  add_floods(floods);
  // The nodes go on naming a flood for some time after its last packet.
  const auto is_flowing = [](const Flood& flood) {
    return static_cast<double>(flood.rate) >= FloodDetector::kStartRate / 2;
  };
  if (is_new || std::ranges::any_of(floods, is_flowing) || recent_polls_.size() == kMaxRecentPollCount) {
    for (const PollRecord& recent : std::exchange(recent_polls_, {})) {
      if (recent.unix_time_ms > report_->end_unix_time_ms) add_poll(recent);
    }
  }
  return true;
}

void ReportBuilder::start_report(int64_t start_ms) {
  // A flood that only the sum over the nodes shows is dated when it is named, so the counts date it better.
  for (size_t index = recent_polls_.size() - 1; index > 0; --index) {
    const PollRecord& poll = recent_polls_[index];
    const int64_t previous_ms = recent_polls_[index - 1].unix_time_ms;
    const double excess_count =
        static_cast<double>(poll.counts.syn_count) - 2 * static_cast<double>(poll.counts.connection_count);
    if (excess_count >=
        FloodDetector::kStartRate / 2 * static_cast<double>(poll.unix_time_ms - previous_ms) / 1000) {
      start_ms = std::min(start_ms, previous_ms);
    } else if (poll.unix_time_ms <= start_ms) {
      break;
    }
  }
  second_ = {};
  if (report_ && report_->is_near(start_ms, recent_polls_.back().unix_time_ms)) {
    report_->has_ended = false;
    return;
  }
  PlayerCounts earlier;
  for (const PollRecord& poll : recent_polls_) {
    if (poll.unix_time_ms <= start_ms) earlier.add_counts(poll.counts);
  }
  report_ = FloodReport{.start_unix_time_ms = start_ms,
                        .end_unix_time_ms = start_ms,
                        .earlier_connection_rate = earlier.get_connection_rate()};
}

void ReportBuilder::add_floods(std::span<const Flood> floods) {
  std::vector<FloodComponent>& components = report_->components;
  uint64_t total_rate = 0;
  for (const Flood& flood : floods) {
    const std::string kind = kTrafficKindNames[static_cast<size_t>(flood.kind)];
    auto component = std::ranges::find_if(components, [&](const FloodComponent& other) {
      return other.kind == kind && other.service == flood.service;
    });
    if (component == components.end()) component = components.insert(component, {kind, flood.service});
    component->peak_rate = std::max(component->peak_rate, flood.peak_rate);
    total_rate += flood.rate;
  }
  std::ranges::sort(components, std::greater(), &FloodComponent::peak_rate);
  components.resize(std::min(components.size(), kMaxComponentCount));
  report_->peak_rate = std::max({report_->peak_rate, total_rate, components.front().peak_rate});
}

void ReportBuilder::add_poll(const PollRecord& poll) {
  FloodReport& report = *report_;
  if (poll.is_filtered && !report.filtered_unix_time_ms) {
    const bool was_in_path = report.end_unix_time_ms == report.start_unix_time_ms;
    report.filtered_unix_time_ms = was_in_path ? report.start_unix_time_ms : poll.unix_time_ms;
  }
  report.end_unix_time_ms = poll.unix_time_ms;
  report.players.add_counts(poll.counts);
  add_denials(report.denials, poll.denials);
  second_.add_counts(poll.counts);
  if (second_.observed_ms < 1000) return;
  const double rate = std::exchange(second_, {}).get_connection_rate().value_or(0);
  report.min_connection_rate = std::min(rate, report.min_connection_rate.value_or(rate));
}

}  // namespace syntick
