#include "fleet/probes/faulty_filters.hpp"

#include <ranges>

#include <fmt/format.h>

#include "base/endpoint.hpp"
#include "fleet/status/floods.hpp"

namespace syntick {
namespace {

using FaultReasons = std::map<size_t, std::string>;  // by filter index

// The probes that started between these ages. The later ones show which servers were still receiving, which
// takes longer in a large fleet.
struct AgeRange {
  int64_t max_age_ms;
  int64_t min_age_ms;
};
constexpr AgeRange kLossAgeRanges[] = {
    {1800, 800}, {2500, 1500}, {3000, 800}, {kProbeHistoryMs, 2000}, {kProbeHistoryMs, 3500}};

// A fault is known to have lasted until this many losses ago, or a sixth of them.
constexpr size_t kOngoingLossCount = 4;
constexpr double kMaxBackgroundLossShare = 0.03;
constexpr int64_t kMaxReorderingMs = 50;
// Fewer probes to an address may have been delayed until an outage ended.
constexpr int kMinArrivalCount = 4;
constexpr size_t kMinLaterOutcomeCount = 20;
// Fewer may all have missed the one server that still receives.
constexpr size_t kMinBlackoutOutcomeCount = 55;

constexpr double kMinPersistentLossCount = 14;
// Heavy random loss also fails some flows every time, but more of them intermittently. Under a flood it is
// overload, which an ejection makes worse.
constexpr double kIntermittentLossWeight = 2;
constexpr double kIntermittentLossWeightUnderFlood = 8;
// Without a flood, random loss is a fault too, if it lasts and exceeds a peer's or this share.
constexpr double kMaxRandomLossShare = 0.15;
constexpr int kMinIntermittentLossCount = 3;
// A server's share of the flows, and a measured share, may be this much above the estimate.
constexpr double kShareMargin = 1.5;
// Until the router withdraws a dead host, a hash that is shared by both tiers may show it at one filter only.
constexpr int64_t kDeadHostTimeoutMs = 30'000;

// A route may take effect this long before or after a poll shows it.
constexpr int64_t kMaxRouteLagMs = 3000;

// Players are rarely silent for this long. A filter reports a packet up to kMaxTrafficLagMs after it came.
constexpr int64_t kMinSilenceMs = 2000;
constexpr int64_t kMaxTrafficLagMs = 1500;
// After an outage of all addresses, probes to one may arrive this much earlier than those to another.
constexpr int64_t kMinRecoveryLagMs = 500;

constexpr int64_t kRefusalAgesMs[] = {1500, 4000};
constexpr double kMinRefusalCount = 12;
constexpr double kMinControlCount = 6;
constexpr double kMinControlSuccessShare = 0.75;

struct LossCounts {
  double lost = 0;
  double lost_in_first_half = 0;
  double persistent = 0;
  double intermittent = 0;
};

struct SampleCounts {
  double total = 0;
  int64_t first_sample_ms = INT64_MAX;
  std::map<ProbeResult, LossCounts> losses;

  LossCounts get_losses(ProbeResult result) const {
    return losses.contains(result) ? losses.at(result) : LossCounts();
  }
};

struct ServerShares {
  double unreached = 1;  // the share of losses that servers may have caused
  double dead_hosts = 1;
};

bool is_repeatable_loss(const ProbeOutcome& outcome) {
  return outcome.pattern == LossPattern::kPersistent || outcome.pattern == LossPattern::kIntermittent;
}

// Judges the samples of one AgeRange.
class LossAnalysis {
 public:
  LossAnalysis(const FleetView& view, const ProbeHistory& history, AgeRange ages, bool has_flood)
      : view_(view),
        history_(history),
        start_ms_(history.now_ms - ages.max_age_ms),
        end_ms_(history.now_ms - ages.min_age_ms),
        has_flood_(has_flood) {
    for (const size_t index : history.list_filters_in_path()) filters_[index] = {};
    std::vector<Address> arrivals;
    for (const ProbeOutcome* outcome : list_later_outcomes(ProbeResult::kUnseen, {})) {
      const Address& address = outcome->exchange.request.flow.destination;
      if (!outcome->has_reached_fleet() || is_reached(address)) continue;
      arrivals.push_back(address);
      if (std::ranges::count(arrivals, address) == kMinArrivalCount) reached_addresses_.push_back(address);
    }
    for (const ProbeOutcome& outcome : history.outcomes) count_outcome(outcome);
  }

  void find_faults(FaultReasons& reasons) const {
    for (const auto& [index, counts] : filters_) {
      if (is_filter_at_fault(index, ProbeResult::kReplyLost)) {
        reasons.emplace(index, describe_losses("its SYN-ACKs are lost", counts, ProbeResult::kReplyLost));
      } else if (is_filter_at_fault(index, ProbeResult::kForwardLost)) {
        reasons.emplace(index, describe_losses("what it forwards does not reach the servers", counts,
                                               ProbeResult::kForwardLost));
      }
    }
    for (const size_t index : select_unseen_loss_owners()) {
      reasons.emplace(index, describe_losses("handshakes are lost on the way to it or through it", all_,
                                             ProbeResult::kUnseen));
    }
  }

 private:
  static std::string describe_losses(std::string_view text, const SampleCounts& counts, ProbeResult result) {
    return fmt::format("{} ({} of {} probes)", text, counts.get_losses(result).lost, counts.total);
  }

  // The probes from the end of the range for as long as losses of `result` went on. What they reached is not
  // the cause of those losses.
  std::vector<const ProbeOutcome*> list_later_outcomes(ProbeResult result,
                                                       std::optional<size_t> filter_index) const {
    double sample_count = 0;
    std::vector<int64_t> persistent_times_ms;
    std::vector<int64_t> loss_times_ms;
    for (const ProbeOutcome& outcome : history_.outcomes) {
      const int64_t time_ms = outcome.exchange.start_ms;
      if (time_ms < end_ms_ || !outcome.is_sample() || (filter_index && outcome.filter_index != filter_index))
        continue;
      ++sample_count;
      if (outcome.result != result) continue;
      if (outcome.pattern == LossPattern::kPersistent) persistent_times_ms.push_back(time_ms);
      loss_times_ms.push_back(time_ms);
    }
    if (!exceeds_share(static_cast<double>(loss_times_ms.size()), sample_count, kMaxBackgroundLossShare))
      loss_times_ms = persistent_times_ms;
    if (loss_times_ms.size() < kOngoingLossCount) return {};
    const int64_t last_ms =
        loss_times_ms[loss_times_ms.size() - std::max(kOngoingLossCount, loss_times_ms.size() / 6)] -
        kMaxReorderingMs;
    std::vector<const ProbeOutcome*> outcomes;
    for (const ProbeOutcome& outcome : history_.outcomes) {
      // A connection probe's last keepalive may arrive long after its start.
      const ProbeExchange& exchange = outcome.exchange;
      const int64_t arrival_ms = outcome.is_sample() ? exchange.start_ms : exchange.deadline_ms;
      if (exchange.start_ms >= end_ms_ && arrival_ms < last_ms) outcomes.push_back(&outcome);
    }
    return outcomes;
  }

  bool is_reached(const Address& address) const {
    return std::ranges::count(reached_addresses_, address) != 0;
  }

  bool is_unknown_to_filters(const Address& address) const {
    return std::ranges::any_of(history_.services, [&](const ProbedService& service) {
      return service.is_unknown_to_filters && service.service.address == address;
    });
  }

  void count_outcome(const ProbeOutcome& outcome) {
    const int64_t time_ms = outcome.exchange.start_ms;
    if (!outcome.is_sample() || time_ms < start_ms_ || time_ms >= end_ms_) return;
    first_sample_ms_ = std::min(first_sample_ms_, time_ms);
    const auto add_to = [&](SampleCounts& counts) {
      ++counts.total;
      counts.first_sample_ms = std::min(counts.first_sample_ms, time_ms);
      if (!outcome.is_lost() || outcome.pattern == LossPattern::kReturnPath) return;
      LossCounts& losses = counts.losses[outcome.result];
      ++losses.lost;
      if (time_ms < (start_ms_ + end_ms_) / 2) ++losses.lost_in_first_half;
      if (outcome.pattern == LossPattern::kPersistent) ++losses.persistent;
      if (outcome.pattern == LossPattern::kIntermittent) ++losses.intermittent;
    };
    if (outcome.filter_index && filters_.contains(*outcome.filter_index))
      add_to(filters_.at(*outcome.filter_index));
    has_return_path_loss_ |= outcome.pattern == LossPattern::kReturnPath;
    if (time_ms < history_.path_change_ms) return;
    // This machine may have lost its route to one address.
    if (!reached_addresses_.empty() && !is_reached(outcome.exchange.request.flow.destination)) return;
    if (outcome.server_index && is_unknown_to_filters(outcome.exchange.request.flow.destination)) return;
    add_to(all_);
    if (outcome.filter_index) ++received_counts_[*outcome.filter_index];
  }

  // A server that has received no probe since the range may have been the end of the lost ones. If none has,
  // the filters are the likelier cause, except for the servers that have a problem of their own.
  ServerShares measure_servers(ProbeResult result, std::optional<size_t> filter_index) const {
    const std::vector<const ProbeOutcome*> later_outcomes = list_later_outcomes(result, filter_index);
    if (later_outcomes.size() < kMinLaterOutcomeCount) return {};
    std::vector<bool> reached_flags(view_.statuses.size());
    for (const ProbeOutcome* outcome : later_outcomes) {
      if (outcome->server_index) reached_flags[*outcome->server_index] = true;
    }
    auto server_count = static_cast<double>(history_.excluded_server_count);
    double unreached_count = server_count;
    double troubled_count = server_count;
    double dead_host_count = 0;
    bool is_any_reached = false;
    for (size_t index = 0; index < view_.statuses.size(); ++index) {
      const NodeStatus& status = view_.statuses[index];
      if (status.node.is_filter) continue;
      const ProbedNode& server = history_.nodes[index];
      const bool is_reached = reached_flags[index];
      const bool has_reported = history_.tracker.has_reported_since(index, first_sample_ms_);
      ++server_count;
      is_any_reached |= is_reached;
      if (!has_reported || (!is_reached && !status.is_draining)) ++unreached_count;
      if (!has_reported || !status.is_ready || status.is_draining) ++troubled_count;
      // Also a host that has returned since the losses.
      if (server.host_silence_ms >= start_ms_ && server.host_reply_ms > end_ms_ - kDeadHostTimeoutMs)
        ++dead_host_count;
    }
    if (server_count == 0 || (!is_any_reached && later_outcomes.size() < kMinBlackoutOutcomeCount)) return {};
    return {is_any_reached ? kShareMargin * unreached_count / server_count : troubled_count / server_count,
            dead_host_count / server_count};
  }

  bool is_persistent(const LossCounts& losses) const {
    const double weight = has_flood_ ? kIntermittentLossWeightUnderFlood : kIntermittentLossWeight;
    return losses.persistent >= kMinPersistentLossCount + weight * losses.intermittent;
  }

  bool is_lasting_random_loss(const LossCounts& losses) const {
    const double min_half_count =
        std::min(losses.lost_in_first_half, losses.lost - losses.lost_in_first_half);
    return !has_flood_ && !has_return_path_loss_ && end_ms_ - start_ms_ > kProbeHistoryMs / 2 &&
           min_half_count >= kMinPersistentLossCount && losses.intermittent >= kMinIntermittentLossCount;
  }

  bool exceeds_baseline(double lost_count, double total, double share) const {
    return exceeds_share(lost_count, total, std::max(share, kShareMargin * history_.baseline_loss_share));
  }

  // Within the range.
  bool has_loss_since(size_t index, ProbeResult result, int64_t time_ms) const {
    return std::ranges::any_of(history_.outcomes, [&](const ProbeOutcome& outcome) {
      return outcome.is_sample() && outcome.filter_index == index && outcome.result == result &&
             is_repeatable_loss(outcome) && outcome.exchange.start_ms >= time_ms &&
             outcome.exchange.start_ms < end_ms_;
    });
  }

  bool is_filter_at_fault(size_t index, ProbeResult result) const {
    const SampleCounts& counts = filters_.at(index);
    const LossCounts losses = counts.get_losses(result);
    if (!is_persistent(losses) && !is_lasting_random_loss(losses)) return false;
    // The servers and the rest of the network affect all filters alike.
    const bool has_better_peer = std::ranges::any_of(filters_, [&](const auto& entry) {
      const SampleCounts& peer = entry.second;
      if (!has_loss_since(index, result, peer.first_sample_ms)) return false;  // it was not in the path yet
      return exceeds_share(losses.lost, losses.lost + peer.get_losses(result).lost,
                           counts.total / (counts.total + peer.total / kShareMargin));
    });
    // Random loss that all filters share is an overloaded link, and an ejection would add to the others'
    // load.
    if (!is_persistent(losses) && filters_.size() > 1 && !has_better_peer) return false;
    const ServerShares servers =
        result == ProbeResult::kReplyLost ? ServerShares{0, 0} : measure_servers(result, index);
    const double server_share =
        has_better_peer ? servers.dead_hosts * static_cast<double>(filters_.size()) : servers.unreached;
    return exceeds_baseline(
        losses.lost, counts.total,
        server_share + (has_better_peer || is_persistent(losses) ? 0 : kMaxRandomLossShare));
  }

  // Probes that no node reported went to the filters that reported too few, or to the only one.
  std::vector<size_t> select_unseen_loss_owners() const {
    const LossCounts losses = all_.get_losses(ProbeResult::kUnseen);
    if (!is_persistent(losses) ||
        list_later_outcomes(ProbeResult::kUnseen, {}).size() < kMinLaterOutcomeCount)
      return {};
    const auto get_received_count = [&](size_t index) {
      return received_counts_.contains(index) ? received_counts_.at(index) : 0;
    };
    const auto filter_count = static_cast<double>(filters_.size());
    std::vector<size_t> owners;
    bool have_owners_reported = true;
    for (const auto& [index, counts] : filters_) {
      const bool has_reported = history_.tracker.has_reported_since(index, first_sample_ms_);
      // An older release sheds probes like any SYN.
      if (!has_reported && history_.nodes[index].shedding_ms >= start_ms_) return {};
      const bool has_too_few =
          exceeds_share(all_.total - get_received_count(index), all_.total, 1 - 0.9 / filter_count);
      const bool is_suspect = reached_addresses_.empty() ? is_service_down_at(index)
                                                         : filter_count == 1 || !has_reported || has_too_few;
      if (!is_suspect) continue;
      owners.push_back(index);
      have_owners_reported &= has_reported;
    }
    // Of several suspects, all must be losing nearly everything.
    const double min_share =
        owners.size() > 1 ? (static_cast<double>(owners.size()) - 0.5) / filter_count : 0;
    const double server_share =
        have_owners_reported ? 0 : measure_servers(ProbeResult::kUnseen, {}).unreached;
    return exceeds_baseline(losses.lost, all_.total, std::max(min_share, server_share))
               ? owners
               : std::vector<size_t>();
  }

  // If no probe arrives anywhere, this machine may have lost its route, so the players' traffic decides.
  bool is_service_down_at(size_t filter_index) const {
    const bool has_traffic = std::ranges::any_of(filters_, [&](const auto& entry) {
      return view_.traffic.get_counts(entry.first).service_packets > 0;
    });
    if (has_traffic || history_.player_connection_ms >= end_ms_) return false;
    if (filters_.size() == 1 || !view_.statuses[filter_index].has_reply()) return true;
    // One lost route is likelier than a fault of several filters that reply, unless other SYNs stopped too.
    return std::ranges::any_of(filters_, [&](const auto& entry) {
      const ProbedNode& filter = history_.nodes[entry.first];
      return filter.steady_traffic_ms != kNeverMs &&
             filter.steady_traffic_ms > filter.seen_ms - kProbeHistoryMs;
    });
  }

  const FleetView& view_;
  const ProbeHistory& history_;
  const int64_t start_ms_;
  const int64_t end_ms_;
  const bool has_flood_;
  int64_t first_sample_ms_ = end_ms_;
  std::map<size_t, SampleCounts> filters_;  // those in the path
  // Since the last change of the path.
  SampleCounts all_;
  std::map<size_t, double> received_counts_;
  std::vector<Address> reached_addresses_;  // since the range
  bool has_return_path_loss_ = false;
};

// Whether probes reached the service until the filters were inserted, and none has reached its address since.
bool is_lost_since_insertion(const ProbeHistory& history, const ProbedService& service) {
  if (!service.was_reached_directly || service.outage_start_ms < history.unfiltered_ms - kMaxRouteLagMs ||
      service.outage_start_ms - kMaxRouteLagMs > history.insertion_ms) {
    return false;
  }
  double persistent_count = 0;
  for (const ProbeOutcome& outcome : history.outcomes) {
    if (outcome.exchange.request.flow.destination != service.service.address ||
        outcome.exchange.start_ms < service.outage_start_ms) {
      continue;
    }
    if (outcome.has_reached_fleet()) {
      if (outcome.exchange.start_ms - kMaxReorderingMs > service.outage_start_ms) return false;
    } else if (outcome.pattern == LossPattern::kPersistent) {
      ++persistent_count;
    }
  }
  return persistent_count >= kMinPersistentLossCount;
}

// Whether the filters receive nothing at all for the service's address, while probes to others arrive.
bool is_address_silent(const ProbeHistory& history, const ProbedService& service) {
  const int64_t start_ms = std::max(service.outage_start_ms, service.traffic_ms);
  // The servers get a new address first, and the router last.
  const bool may_be_unrouted =
      service.is_new || (service.is_unknown_to_filters &&
                         (history.direct_arrival_ms != kNeverMs || !service.has_had_connections));
  if (service.outage_start_ms <= history.direct_arrival_ms || history.now_ms - start_ms < kMinSilenceMs ||
      service.traffic_ms - kMaxTrafficLagMs >
          std::max(service.outage_start_ms, history.now_ms - kProbeHistoryMs) ||
      (may_be_unrouted && !service.has_reached_fleet)) {
    return false;
  }
  double lost_count = 0;
  for (const ProbedService& other : history.services) {
    if (other.service.address != service.service.address) continue;
    if (other.arrival_ms - kMaxReorderingMs > service.outage_start_ms) return false;
    lost_count += other.outage_sample_count;
  }
  double other_count = 0;
  double arrival_count = 0;
  for (const ProbeOutcome& outcome : history.outcomes) {
    const ProbeExchange& exchange = outcome.exchange;
    if (!outcome.is_sample() || exchange.request.flow.destination == service.service.address ||
        exchange.start_ms < service.outage_start_ms ||
        exchange.start_ms > service.last_loss_ms - kMinRecoveryLagMs) {
      continue;
    }
    ++other_count;
    if (outcome.has_reached_fleet()) ++arrival_count;
  }
  return lost_count >= kMinPersistentLossCount && arrival_count >= kMinPersistentLossCount &&
         exceeds_share(lost_count, lost_count, 1 - arrival_count / other_count / kShareMargin, 14);
}

// LossAnalysis takes an address that no probe reaches for a route that this machine has lost.
void find_lost_addresses(const ProbeHistory& history, FaultReasons& reasons) {
  for (const ProbedService& service : history.services) {
    if (service.outage_sample_count == 0) continue;
    const std::string address = format_address(service.service.address);
    std::string reason;
    if (is_lost_since_insertion(history, service)) {
      reason = fmt::format(
          "no probe to {} has arrived since the insertion; check its services, and the router's path to it",
          address);
    } else if (is_address_silent(history, service)) {
      reason = fmt::format(
          "no probe or player's packet for {0} arrives, although probes to other addresses do; check its "
          "services, the router's path to it, and this machine's route to {0}",
          address);
    } else {
      continue;
    }
    for (const size_t index : history.list_filters_in_path()) {
      // An older release sheds probes like any SYN.
      if (history.nodes[index].shedding_ms < service.outage_start_ms) reasons.emplace(index, reason);
    }
  }
}

// Whether the probes to `address` are lost that the router sends to this filter, which reports none of them.
// Among many services, LossAnalysis would take so small a share for the hash's variance.
bool is_address_lost_at(const ProbeHistory& history, const Address& address, size_t filter_index) {
  double peer_count = 0;
  double persistent_count = 0;
  for (const ProbeOutcome& outcome : std::views::reverse(history.outcomes)) {
    const ProbeExchange& exchange = outcome.exchange;
    if (!outcome.is_sample() || exchange.request.flow.destination != address) continue;
    if (outcome.filter_index == filter_index || exchange.start_ms < history.path_change_ms ||
        !history.tracker.has_reported_since(filter_index, exchange.start_ms)) {
      break;
    }
    // Losses after a peer's last report may be the start of an outage of all filters, or of this machine's
    // route.
    if (outcome.filter_index) ++peer_count;
    if (peer_count < kMinArrivalCount) continue;
    if (outcome.pattern == LossPattern::kPersistent && !outcome.has_reached_fleet()) ++persistent_count;
  }
  const auto filter_count = static_cast<double>(history.list_filters_in_path().size());
  return persistent_count >= kMinPersistentLossCount &&
         exceeds_share(peer_count, peer_count, 1 - 0.9 / filter_count, 12);
}

void find_addresses_lost_at_some_filters(const ProbeHistory& history, FaultReasons& reasons) {
  std::vector<Address> addresses;
  for (const ProbeOutcome& outcome : history.outcomes) {
    const Address& address = outcome.exchange.request.flow.destination;
    if (outcome.pattern == LossPattern::kPersistent && std::ranges::count(addresses, address) == 0)
      addresses.push_back(address);
  }
  for (const Address& address : addresses) {
    for (const size_t index : history.list_filters_in_path()) {
      if (!is_address_lost_at(history, address, index)) continue;
      reasons.emplace(
          index, fmt::format("the probes to {} are lost at it, but not at other filters; check its services, "
                             "and the router's path to it",
                             format_address(address)));
    }
  }
}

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
    const auto refusing_server_count =
        std::ranges::count_if(refusals_by_server, [](const auto& entry) { return entry.second >= 2; });
    return refused >= kMinRefusalCount && controls >= kMinControlCount &&
           opened_controls >= kMinControlSuccessShare * controls &&
           (exceeds_share(refused, total, 0.5) ||
            2 * static_cast<double>(refusing_server_count) > server_count);
  }
};

// Finds the filters whose cookies most servers do not open, although they open connections without them.
void find_refused_cookies(const FleetView& view, const ProbeHistory& history,
                          std::span<const ProbeOutcome> outcomes, int64_t max_age_ms, FaultReasons& reasons) {
  std::map<size_t, RefusalCounts> filters;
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
    if (start_ms < history.now_ms - max_age_ms ||
        (is_control(outcome) && start_ms > last_refusal_ms + kMaxReorderingMs))
      continue;
    if (const auto index = outcome.crossed_filter_index; index && history.nodes[*index].is_in_path)
      filters[*index].add_outcome(outcome);
  }
  const auto server_count = static_cast<double>(std::ranges::count_if(
      view.statuses, [](const NodeStatus& status) { return !status.node.is_filter && !status.is_draining; }));
  if (std::ranges::none_of(filters,
                           [&](const auto& entry) { return entry.second.are_most_refused(server_count); }))
    return;
  // If the servers are the cause, ejecting one filter would only move its players to the others.
  for (const auto& [index, counts] : filters) {
    if (counts.refused < kMinRefusalCount / 2 || 2 * counts.refused <= counts.total) continue;
    reasons.emplace(index, fmt::format("most servers open no connection for its cookies ({} of {} probes)",
                                       counts.refused, counts.total));
  }
}

bool is_evidence_about_cookies(const FleetView& view, const ProbeHistory& history,
                               const ProbeOutcome& outcome) {
  const ProbeKind kind = outcome.exchange.request.kind;
  if (outcome.is_lost() || !opens_connection(kind)) return false;
  if (outcome.is_rerouted && kind != ProbeKind::kControl) return false;  // another node issued its cookie
  if (!outcome.server_index) return true;
  // A server that fails a service's controls would fail that service without the filter too.
  const OpenFailures& failures = history.nodes[*outcome.server_index].failures;
  return !view.statuses[*outcome.server_index].is_draining &&
         (kind == ProbeKind::kControl || outcome.result == ProbeResult::kSucceeded ||
          failures.failed_control_count == 0 || failures.is_for_other_service(outcome.exchange.request.flow));
}

// Judges all services together, and then each, because one that works would hide one that does not.
void find_refused_services(const FleetView& view, const ProbeHistory& history, FaultReasons& reasons) {
  std::vector<std::vector<ProbeOutcome>> groups(1 + history.services.size());
  for (const ProbeOutcome& outcome : history.outcomes) {
    if (!is_evidence_about_cookies(view, history, outcome)) continue;
    groups[0].push_back(outcome);
    for (size_t index = 0; index < history.services.size(); ++index) {
      if (history.services[index].is_destination_of(outcome.exchange.request.flow))
        groups[1 + index].push_back(outcome);
    }
  }
  for (const std::vector<ProbeOutcome>& outcomes : groups) {
    for (const int64_t max_age_ms : kRefusalAgesMs)
      find_refused_cookies(view, history, outcomes, max_age_ms, reasons);
  }
}

}  // namespace

std::vector<NodeProblem> select_faulty_filters(const FleetView& view, const ProbeHistory& history) {
  FaultReasons reasons;
  if (std::ranges::count_if(history.outcomes, is_repeatable_loss) >= kMinIntermittentLossCount) {
    // Players alone can overload the fleet too.
    const bool has_flood =
        !sum_floods(view.statuses).empty() || history.overload_ms > history.now_ms - kProbeHistoryMs;
    for (const AgeRange ages : kLossAgeRanges)
      LossAnalysis(view, history, ages, has_flood).find_faults(reasons);
    find_addresses_lost_at_some_filters(history, reasons);
  }
  find_lost_addresses(history, reasons);
  find_refused_services(view, history, reasons);
  std::vector<NodeProblem> problems;
  for (auto& [index, reason] : reasons)
    problems.push_back({view.statuses[index].node.name, std::move(reason)});
  return problems;
}

}  // namespace syntick
