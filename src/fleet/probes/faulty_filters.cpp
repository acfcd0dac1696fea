#include "fleet/probes/faulty_filters.hpp"

#include <ranges>

#include <fmt/format.h>

#include "base/endpoint.hpp"
#include "fleet/status/floods.hpp"

namespace syntick {
namespace {

using FaultReasons = std::map<size_t, std::string>;  // by filter index

// The short window finds a new fault beside earlier noise, and the long one a small fault.
constexpr int64_t kWindowsMs[] = {3000, kProbeHistoryMs};
constexpr double kMinLostFlowCount = 14;
// Heavy random loss also fails some flows every time, but more of them intermittently.
constexpr double kIntermittentLossWeight = 8;
// Without overload, random loss is a fault too, if it lasts and exceeds this share.
constexpr double kMaxRandomLossShare = 0.15;
// Servers that lose more than this share also lose too many controls for a filter to be blamed.
constexpr double kMaxServerLossShare = 0.3;
// This many may overtake the first sample that a fault loses.
constexpr double kMaxLateSampleCount = 2;
constexpr double kMaxLightLossShare = 0.3;
// A measured share may be this much above the true one.
constexpr double kShareMargin = 1.5;

constexpr double kMinRefusalCount = 12;
constexpr double kMinControlCount = 6;
constexpr double kMinControlSuccessShare = 0.75;
constexpr int64_t kRefusalWindowsMs[] = {1500, 4000};
constexpr int64_t kMaxReorderingMs = 50;

// Samples, by what their repeats and controls showed.
struct LossCounts {
  double total = 0;
  double lost = 0;
  double mixed_controls = 0;  // persistent losses of which one control arrived
  double transient = 0;
  double intermittent = 0;
  double repeatable = 0;        // whatever the controls did
  double persistent = 0;        // although the controls arrived
  double failed_controls = 0;   // flows of which a control was lost
  double arrived_controls = 0;  // flows of which none was
  const ProbeOutcome* last_loss = nullptr;

  void add_sample(const ProbeOutcome& sample) {
    ++total;
    if (!sample.is_lost()) return;
    ++lost;
    if (sample.pattern == LossPattern::kUntested) return;
    const bool have_controls_arrived = sample.controls == ControlResult::kArrived;
    ++(have_controls_arrived ? arrived_controls : failed_controls);
    if (sample.is_lost_by_filter()) ++persistent;
    if (sample.pattern == LossPattern::kPersistent) ++repeatable;
    if (sample.is_lost_by_filter() || (have_controls_arrived && persistent == 0)) last_loss = &sample;
    if (repeatable == 0) return;  // the noise before a fault must not delay its verdict
    if (sample.pattern == LossPattern::kTransient) ++transient;
    if (sample.pattern == LossPattern::kIntermittent) ++intermittent;
    if (sample.pattern == LossPattern::kPersistent && sample.controls == ControlResult::kMixed)
      ++mixed_controls;
  }

  // The number of flows that random loss may fail every time. Few transient losses are noise, but among heavy
  // losses under load they show bursts, in which all repeats of a flow may be lost together.
  double estimate_random_count(bool may_be_overloaded) const {
    return 2 * mixed_controls +
           kIntermittentLossWeight *
               (intermittent + (may_be_overloaded && lost > kMaxLightLossShare * total ? transient : 0));
  }

  bool do_controls_arrive() const { return arrived_controls >= kIntermittentLossWeight * failed_controls; }

  std::string describe_fault() const {
    const ProbeResult result = last_loss->result;
    return fmt::format("{} ({} of {} probes), while controls to {} succeed",
                       result == ProbeResult::kReplyLost ? "its SYN-ACKs are lost"
                       : result == ProbeResult::kForwardLost
                           ? "what it forwards does not reach the servers"
                           : "handshakes are lost on the way to it or through it",
                       lost, total, format_endpoint(get_destination(last_loss->exchange.request.flow)));
  }
};

// The filter that has reported the probe, or that must have answered it.
std::optional<size_t> find_receiver(const ProbeOutcome& outcome) {
  return outcome.filter_index || outcome.exchange.reply != ProbeReply::kNone ? outcome.crossed_filter_index
                                                                             : std::nullopt;
}

// Judges the samples of one window.
class LossAnalysis {
 public:
  LossAnalysis(const FleetView& view, const ProbeHistory& history, int64_t window_ms)
      : view_(view), history_(history), start_ms_(history.now_ms - window_ms) {
    for (const size_t index : history.list_filters_in_path()) filters_[index] = {};
    for (const ProbeOutcome& outcome : history.outcomes) {
      if (!outcome.is_sample() || outcome.exchange.start_ms < start_ms_) continue;
      const std::optional<size_t> receiver = find_receiver(outcome);
      if (receiver && filters_.contains(*receiver)) filters_[*receiver].add_sample(outcome);
      if (outcome.exchange.start_ms >= history.path_change_ms) samples_.push_back(&outcome);
    }
  }

  void find_faults(FaultReasons& reasons) const {
    for (const auto& [index, counts] : filters_) {
      const bool is_overflowing = history_.nodes[index].overflow_ms >= start_ms_;
      if ((counts.persistent >= kMinLostFlowCount + counts.estimate_random_count(may_be_overloaded(index)) &&
           !is_overflowing && !may_be_lost_at_servers(counts)) ||
          has_random_loss(index))
        reasons.emplace(index, counts.describe_fault());
      if (is_overflowing || (has_control_rule_ && !history_.may_controls_reach_other_servers())) continue;
      if (!has_control_rule_ && has_blackout(index))
        reasons.emplace(index, "no probe gets through it, and no control bypasses it");
      if (loses_more_than_peer(index))
        reasons.emplace(
            index,
            fmt::format(
                "what it forwards does not reach the servers ({} of {} probes), unlike another filter's",
                counts.lost, counts.total));
    }
    find_unseen_losses(std::nullopt, reasons);
    for (const ProbedService& service : history_.services) find_unseen_losses(service.endpoint, reasons);
  }

 private:
  // A filter that does not reply may be too busy to.
  bool may_be_overloaded(size_t index) const {
    return std::max(history_.nodes[index].load_ms, history_.nodes[index].silence_ms) >= start_ms_;
  }

  bool has_better_peer(const LossCounts& counts) const {
    return std::ranges::any_of(filters_ | std::views::values, [&](const LossCounts& peer) {
      return exceeds_share(counts.lost, counts.lost + peer.lost,
                           counts.total / (counts.total + peer.total / kShareMargin));
    });
  }

  // If a control reaches another server than its probe, it says nothing about that probe's server.
  bool may_be_lost_at_servers(const LossCounts& counts) const {
    return history_.may_controls_reach_other_servers() &&
           counts.last_loss->result != ProbeResult::kReplyLost &&
           !(counts.do_controls_arrive() && exceeds_share(counts.lost, counts.total, kMaxServerLossShare));
  }

  // Where the controls cannot decide. With one hash for both tiers, a dead server may get the flows of
  // one filter only.
  bool loses_more_than_peer(size_t index) const {
    const LossCounts& counts = filters_.at(index);
    return counts.repeatable >= kMinLostFlowCount + counts.estimate_random_count(may_be_overloaded(index)) &&
           has_better_peer(counts) && history_.excluded_server_count == 0 &&
           std::ranges::none_of(history_.nodes, [&](const ProbedNode& node) {
             return !node.is_filter && node.silence_ms >= start_ms_;
           });
  }

  // Overload causes random loss, and an ejection would add to the load of the other filters or the servers.
  bool has_random_loss(size_t index) const {
    const LossCounts& counts = filters_.at(index);
    if (history_.now_ms - start_ms_ < kProbeHistoryMs || !sum_floods(view_.statuses).empty() ||
        may_be_overloaded(index) || history_.nodes[index].overflow_ms >= start_ms_) {
      return false;
    }
    return (filters_.size() == 1 || has_better_peer(counts)) &&
           counts.intermittent >= 2 * kMinLostFlowCount && counts.do_controls_arrive() &&
           exceeds_share(counts.lost, counts.total, kMaxRandomLossShare);
  }

  // For a router without the controls' rule. Ejecting a filter through which nothing arrives harms nobody.
  bool has_blackout(size_t index) const {
    double lost_count = 0;
    for (const ProbeOutcome* sample : samples_) {
      if (sample->crossed_filter_index != index) continue;
      // A filter that has no record may have passed the packets to a server that has none either.
      if (sample->server_index || (!sample->filter_index && sample->exchange.reply != ProbeReply::kNone))
        return false;
      if (sample->pattern == LossPattern::kPersistent) ++lost_count;
    }
    return lost_count >= 2 * kMinLostFlowCount;
  }

  // Probes that no filter received went to the only one, or to those that received too few. A null `service`
  // stands for all.
  void find_unseen_losses(const std::optional<Endpoint>& service, FaultReasons& reasons) const {
    LossCounts unseen;
    std::map<size_t, double> received_counts;
    for (const ProbeOutcome* sample : samples_) {
      const Endpoint destination = get_destination(sample->exchange.request.flow);
      // The samples before the first loss say nothing about the fault.
      if (service.value_or(destination) != destination ||
          (unseen.lost == 0 && sample->controls != ControlResult::kArrived))
        continue;
      if (const std::optional<size_t> receiver = find_receiver(*sample)) {
        ++received_counts[*receiver];
        ++unseen.total;
      } else {
        unseen.add_sample(*sample);
      }
    }
    if (unseen.persistent < 2 * kMinLostFlowCount + unseen.estimate_random_count(false)) return;
    const auto filter_count = static_cast<double>(filters_.size());
    std::vector<size_t> owners;
    for (const auto& [index, counts] : filters_) {
      if (filter_count == 1 ||
          exceeds_share(unseen.total - received_counts[index], unseen.total, 1 - 0.9 / filter_count))
        owners.push_back(index);
    }
    // Of several, all must be losing nearly everything.
    if (owners.size() > 1 &&
        unseen.lost * filter_count < (static_cast<double>(owners.size()) - 0.5) * unseen.total)
      return;
    for (const size_t index : owners) {
      // A full receive queue may be uncounted, but it passes some probes, and favours no service.
      const ProbedNode& filter = history_.nodes[index];
      const bool is_selective = filters_.at(index).total >= 2 * kMinLostFlowCount && service;
      const bool may_overflow =
          may_be_overloaded(index) && (received_counts[index] > kMaxLateSampleCount ||
                                       (filter.load_ms == history_.now_ms && !is_selective));
      if (filter.overflow_ms < start_ms_ && !may_overflow) reasons.emplace(index, unseen.describe_fault());
    }
  }

  const FleetView& view_;
  const ProbeHistory& history_;
  const int64_t start_ms_;
  const bool has_control_rule_ = std::ranges::count(history_.services, ControlRoute::kBypassesFilters,
                                                    &ProbedService::control_route) != 0;
  std::map<size_t, LossCounts> filters_;      // those in the path, with the samples that they received
  std::vector<const ProbeOutcome*> samples_;  // since the last change of the path
};

// The connection probes through one filter, from the first that a server did not open.
struct RefusalCounts {
  double total = 0;
  double refused = 0;
  double controls = 0;
  double opened_controls = 0;
  std::map<size_t, int> refusals_by_server;  // negative once the server has opened one

  void add_outcome(const ProbeOutcome& outcome) {
    const bool has_succeeded = outcome.result == ProbeResult::kSucceeded;
    if (outcome.exchange.request.kind == ProbeKind::kControl) {
      if (total > 0) ++controls;
      // A silent filter that answers a control lacks the fleet's key or time.
      const bool is_intercepted = !outcome.filter_index && outcome.server_index && !outcome.is_syn_at_server;
      if (total > 0 && (has_succeeded || is_intercepted)) ++opened_controls;
    } else if (total > 0 || !has_succeeded) {
      ++total;
      if (!has_succeeded) ++refused;
      if (!outcome.server_index) return;
      int& refusal_count = refusals_by_server[*outcome.server_index];
      refusal_count = has_succeeded ? INT32_MIN : refusal_count + 1;
    }
  }

  bool are_most_refused(double server_count) const {
    // By server, because the probes return to those that fail.
    const auto count_servers = [&](int min_refusal_count) {
      return static_cast<double>(std::ranges::count_if(
          refusals_by_server, [&](const auto& entry) { return entry.second >= min_refusal_count; }));
    };
    return refused >= kMinRefusalCount && controls >= kMinControlCount &&
           opened_controls >= kMinControlSuccessShare * controls &&
           (exceeds_share(count_servers(1), count_servers(INT32_MIN), 0.5) ||
            2 * count_servers(2) > server_count);
  }
};

// Finds the filters whose cookies most servers do not open, although they open connections without them.
void find_refused_cookies(const FleetView& view, const ProbeHistory& history,
                          std::span<const ProbeOutcome> outcomes, int64_t window_ms, FaultReasons& reasons) {
  std::map<size_t, RefusalCounts> filters;
  RefusalCounts all_filters;  // with one hash for both tiers, each filter reaches only some of the servers
  const auto is_control = [](const ProbeOutcome& outcome) {
    return outcome.exchange.request.kind == ProbeKind::kControl;
  };
  int64_t last_refusal_ms = kNeverMs;
  for (const ProbeOutcome& outcome : outcomes) {
    if (!is_control(outcome) && outcome.result != ProbeResult::kSucceeded)
      last_refusal_ms = std::max(last_refusal_ms, outcome.exchange.start_ms);
  }
  for (const ProbeOutcome& outcome : outcomes) {
    const int64_t start_ms = outcome.exchange.start_ms;
    // A later control may succeed because the servers have recovered.
    if (start_ms < history.now_ms - window_ms ||
        (is_control(outcome) && start_ms > last_refusal_ms + kMaxReorderingMs))
      continue;
    if (const auto index = outcome.crossed_filter_index; index && history.nodes[*index].is_in_path) {
      filters[*index].add_outcome(outcome);
      all_filters.add_outcome(outcome);
    }
  }
  const auto server_count = static_cast<double>(std::ranges::count_if(
      view.statuses, [](const NodeStatus& status) { return !status.node.is_filter && !status.is_draining; }));
  // The servers' own verdicts keep the filters out afterwards, so they must come first.
  const auto refusing_count =
      static_cast<double>(std::ranges::count_if(history.nodes, [&](const ProbedNode& node) {
        return std::ranges::any_of(node.targets, [&](const ProbeTarget& target) {
          return node.opens_only_controls(target, history.now_ms);
        });
      }));
  const bool is_polarized =
      std::ranges::all_of(filters | std::views::values, [&](const RefusalCounts& counts) {
        return 2 * static_cast<double>(counts.refusals_by_server.size()) <= server_count;
      });
  if (!(is_polarized && 2 * refusing_count > server_count && all_filters.are_most_refused(server_count)) &&
      std::ranges::none_of(filters,
                           [&](const auto& entry) { return entry.second.are_most_refused(server_count); }))
    return;
  // If the servers are the cause, ejecting one filter would only move its players to the others.
  for (const auto& [index, counts] : filters) {
    if (counts.refused < kMinRefusalCount / 2 || 2 * counts.refused <= counts.total) continue;
    reasons.emplace(index, fmt::format("most servers open no connection for its cookies ({} of {} probes)",
                                       counts.refused, counts.total));
  }
}

// A failure counts only with a control beside it, which meets the same limits and faults.
bool is_evidence_about_cookies(const FleetView& view, const ProbeOutcome& outcome) {
  const ProbeRequest& request = outcome.exchange.request;
  if (outcome.is_lost() || !opens_connection(request.kind)) return false;
  if (request.purpose != ProbePurpose::kPair && outcome.result != ProbeResult::kSucceeded) return false;
  if (outcome.is_rerouted && request.kind != ProbeKind::kControl)
    return false;  // another node issued its cookie
  return !outcome.server_index || !view.statuses[*outcome.server_index].is_draining;
}

// Judges each service, and all together, because a large set of services has few probes for each.
void find_refused_services(const FleetView& view, const ProbeHistory& history, FaultReasons& reasons) {
  std::map<const ProbedService*, std::vector<ProbeOutcome>> groups;
  for (const ProbeOutcome& outcome : history.outcomes) {
    if (!is_evidence_about_cookies(view, outcome)) continue;
    groups[nullptr].push_back(outcome);
    groups[&history.get_service(get_destination(outcome.exchange.request.flow))].push_back(outcome);
  }
  for (const auto& [service, outcomes] : groups) {
    for (const int64_t window_ms : kRefusalWindowsMs)
      find_refused_cookies(view, history, outcomes, window_ms, reasons);
  }
}

}  // namespace

std::vector<NodeProblem> select_faulty_filters(const FleetView& view, const ProbeHistory& history) {
  FaultReasons reasons;
  if (std::ranges::count_if(history.outcomes, &ProbeOutcome::is_lost) >= kMinLostFlowCount) {
    for (const int64_t window_ms : kWindowsMs) LossAnalysis(view, history, window_ms).find_faults(reasons);
  }
  find_refused_services(view, history, reasons);
  std::vector<NodeProblem> problems;
  for (auto& [index, reason] : reasons)
    problems.push_back({view.statuses[index].node.name, std::move(reason)});
  return problems;
}

}  // namespace syntick
