// What the recent probes showed, from which the next ones are planned and the fleet is judged.
#pragma once

#include <algorithm>
#include <cmath>

#include "fleet/probes/probe_tracker.hpp"
#include "fleet/status/view.hpp"
#include "packet/service_set.hpp"

namespace syntick {

inline constexpr int64_t kProbeHistoryMs = 9000;
// Up to this many pairs of a server and a service are searched for; beyond it, only each server.
inline constexpr double kMaxDiscoveredPairCount = 600;
// A hash that moves a quarter of the flows goes unnoticed in this many once in 25,000 times.
inline constexpr size_t kComparedControlCount = 64;
inline constexpr int64_t kNeverMs = INT64_MIN / 2;

inline Endpoint get_destination(const Flow& flow) { return {flow.destination, flow.destination_port}; }

// A server's consecutive failures to open connections for one service.
struct OpenFailures {
  int64_t start_ms = kNeverMs;
  uint32_t cookie_count = 0;
  uint32_t opened_control_count = 0;  // in a row
  uint32_t failed_control_count = 0;  // in a row
  bool has_players = false;           // it has opened others' connections for the service meanwhile

  // One failure may be a lost packet.
  bool have_controls_failed() const { return failed_control_count >= 2; }
};

// One service on one server.
struct ProbeTarget {
  Flow flow;                // one that reaches it; while only cookies fail, that of the latest failure
  bool has_opened = false;  // the connection of any probe with a cookie
  OpenFailures failures{};
  int64_t control_ms = kNeverMs;

  Endpoint get_endpoint() const { return get_destination(flow); }
};

// Times are those at which a probe started.
struct ProbedNode {
  bool is_filter = false;
  int64_t seen_ms = kNeverMs;  // it last reported a probe
  // Of a filter.
  uint64_t sample_count = 0;
  std::vector<Address> addresses{};  // of the probes that it has reported
  bool is_in_path = false;
  int64_t load_ms = kNeverMs;      // it last had a flood or shed SYNs, and so may have been overloaded
  int64_t overflow_ms = kNeverMs;  // it last lost packets to overload without sparing probes
  // Of a server.
  std::vector<ProbeTarget> targets{};
  int64_t silence_ms = kNeverMs;  // the last poll without its reply
  int64_t player_connection_ms = kNeverMs;
  int64_t control_failure_ms = kNeverMs;                  // for any service
  std::map<std::string, uint64_t> service_connections{};  // at the last poll

  bool has_opened() const { return std::ranges::any_of(targets, &ProbeTarget::has_opened); }
  // Such a limit lets through a probe of either kind now and then.
  bool may_limit_source(int64_t now_ms) const { return control_failure_ms > now_ms - kProbeHistoryMs; }
  bool opens_only_controls(const ProbeTarget& target, int64_t now_ms) const {
    return target.failures.opened_control_count >= (may_limit_source(now_ms) ? 8 : 3);
  }
};

// Which server a control reached, compared with its sample.
enum class ControlServer : uint8_t { kSame, kOther, kNone };
enum class ControlRoute : uint8_t { kUnknown, kBypassesFilters, kCrossesFilter };

// One port of a service. It has a verdict of its own.
struct ProbedService {
  Service service;
  Endpoint endpoint;
  bool has_listener = true;  // not known of a port range without probe_ports, so no probe connects there
  bool has_reached_fleet = false;
  bool has_reply = false;
  bool has_opened = false;
  uint64_t sample_count = 0;
  bool is_unknown_to_filters = false;  // none of them has its address, so none reports its probes
  uint32_t bypass_count = 0;           // samples that a server has answered since one crossed a filter
  ControlRoute control_route = ControlRoute::kUnknown;
};

// The router spreads each service address over the servers on its own.
struct AddressSamples {
  Address address;
  std::vector<double> counts;  // that reached each server; indexed like the statuses
  double total = 0;
};

struct ProbeHistory {
  ProbeTracker tracker;
  int64_t now_ms = 0;
  int64_t path_change_ms = kNeverMs;   // of the set of filters in the path
  size_t excluded_server_count = 0;    // they may receive probes, and are not asked
  std::vector<ProbeOutcome> outcomes;  // of the last kProbeHistoryMs, without repeats
  std::vector<ProbedNode> nodes;       // indexed like the statuses
  std::vector<ProbedService> services;
  std::vector<AddressSamples> addresses;
  size_t idle_control_count = 0;              // finished controls of samples that had arrived
  std::deque<ControlServer> control_servers;  // of the latest kComparedControlCount of those

  // Whether the router's choice of a server depends on the filter, as with a hash of the ingress port.
  bool do_filters_move_flows() const {
    return std::ranges::count(control_servers, ControlServer::kOther) >= 4;
  }
  // The other server may also be one that receives nothing.
  bool may_controls_reach_other_servers() const {
    return do_filters_move_flows() || std::ranges::count(control_servers, ControlServer::kNone) >= 12;
  }

  // `endpoint` is that of an outcome or a target.
  const ProbedService& get_service(const Endpoint& endpoint) const {
    return *std::ranges::find(services, endpoint, &ProbedService::endpoint);
  }

  std::vector<size_t> list_filters_in_path() const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (nodes[index].is_in_path) indexes.push_back(index);
    }
    return indexes;
  }

  // Otherwise only each server, and each service, must open a connection.
  bool is_each_target_probed() const {
    const auto server_count =
        std::ranges::count_if(nodes, [](const ProbedNode& node) { return !node.is_filter; });
    return static_cast<double>(server_count * services.size()) <= kMaxDiscoveredPairCount;
  }

  // Whether `sample_count` samples for each filter in the path have reached the servers, and none this
  // filter.
  bool is_bypassed(size_t filter_index, size_t sample_count) const {
    const int64_t start_ms = std::max(path_change_ms, nodes[filter_index].seen_ms);
    const auto is_delivered = [&](const ProbeOutcome& outcome) {
      return outcome.is_sample() && outcome.server_index && outcome.exchange.start_ms > start_ms &&
             tracker.has_reported_since(filter_index, outcome.exchange.start_ms);
    };
    return static_cast<size_t>(std::ranges::count_if(outcomes, is_delivered)) >=
           sample_count * list_filters_in_path().size();
  }
};

// Whether `count` of `total` trials is more than a probability of `share` explains. By Chernoff's bound,
// chance makes this true less often than once in e^`exponent`.
inline bool exceeds_share(double count, double total, double share, double exponent = 9) {
  if (count <= share * total) return false;
  share = std::max(share, 0.001);
  const double rest = total - count;
  return count * std::log(count / (share * total)) +
             (rest > 0 ? rest * std::log(rest / ((1 - share) * total)) : 0) >=
         exponent;
}

}  // namespace syntick
