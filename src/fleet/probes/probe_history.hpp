// What the recent probes showed, from which the next ones are planned and the fleet is judged.
#pragma once

#include <algorithm>
#include <cmath>
#include <set>

#include "fleet/probes/probe_tracker.hpp"
#include "fleet/status/view.hpp"
#include "packet/service_set.hpp"

namespace syntick {

inline constexpr int64_t kProbeHistoryMs = 9000;
// Up to this many pairs of a server and a service are searched for; beyond it, only each server.
inline constexpr double kMaxDiscoveredPairCount = 600;
inline constexpr int64_t kNeverMs = INT64_MIN / 2;

// One service on one server.
struct ProbeTarget {
  Service service;
  Flow flow;                // one that reaches it
  bool has_opened = false;  // the connection of any probe with a cookie
};

// A server's consecutive failures to open connections for one service.
struct OpenFailures {
  Service service{};
  int64_t start_ms = kNeverMs;
  uint32_t cookie_count = 0;
  uint32_t opened_control_count = 0;  // in a row
  uint32_t failed_control_count = 0;  // in a row
  bool has_players = false;           // it has opened others' connections for the service meanwhile

  // A limit on the probes' source lets through a probe of either kind now and then.
  bool are_controls_opened() const { return opened_control_count >= 3; }
  // One failure may be a lost packet.
  bool have_controls_failed() const { return failed_control_count >= 2; }
  bool is_for_other_service(const Flow& flow) const {
    return cookie_count > 0 &&
           !(service.address == flow.destination && service.has_port(flow.destination_port));
  }
};

// Times are those at which a probe started.
struct ProbedNode {
  bool is_filter = false;
  int64_t seen_ms = kNeverMs;  // it last reported a probe
  // Of a filter.
  uint64_t sample_count = 0;
  bool is_in_path = false;
  int64_t shedding_ms = kNeverMs;        // it last shed SYNs without sparing probes
  uint32_t syn_poll_count = 0;           // consecutive polls in which it counted SYNs other than probes
  int64_t steady_traffic_ms = kNeverMs;  // that count last reached kMinSynPollCount
  std::optional<std::map<std::string, uint64_t>> address_packets{};  // at the last poll
  // Of a server.
  std::vector<ProbeTarget> targets{};
  int64_t host_reply_ms = kNeverMs;
  int64_t host_silence_ms = kNeverMs;
  int64_t player_connection_ms = kNeverMs;
  std::map<std::string, uint64_t> service_connections{};  // at the last poll
  OpenFailures failures{};

  bool has_opened() const { return std::ranges::any_of(targets, &ProbeTarget::has_opened); }
};

struct ProbedService {
  Service service;
  uint16_t port;  // an application need not listen on every port of a range
  bool has_reached_fleet = false;
  bool has_reply = false;
  bool has_opened = false;
  uint64_t sample_count = 0;
  bool is_unknown_to_filters = false;   // none of them has its address, so none reports its probes
  bool was_reached_directly = false;    // before the latest insertion
  bool is_new = false;                  // added while this command ran, so perhaps not routed yet
  bool has_had_connections = false;     // a server has counted one, so it was routed
  int64_t arrival_ms = kNeverMs;        // a probe last reached the fleet
  int64_t outage_start_ms = INT64_MAX;  // no probe has reached the fleet since
  int64_t last_loss_ms = kNeverMs;
  double outage_sample_count = 0;
  int64_t traffic_ms = kNeverMs;  // a filter last counted a packet for its address, or none could tell

  std::vector<uint16_t> listening_ports{};  // as the servers last reported any; otherwise each port is tried
  std::set<uint16_t> opened_ports{};
  // The probes have left a port that replied, and no server has seen one on `port`, which a router may block.
  bool is_port_unconfirmed = false;
  uint32_t unconfirmed_sample_count = 0;
  uint32_t refused_port_count = 0;
  uint32_t bypass_count = 0;  // samples that a server has answered since one crossed a filter

  // Whether the probes have yet to find the ports of its range on which the application listens.
  bool is_searched() const {
    const size_t port_count =
        listening_ports.empty() ? service.last_port - service.first_port + 1 : listening_ports.size();
    return !has_opened && refused_port_count > 0 && refused_port_count < port_count;
  }
  bool is_whole_range_searched() const { return listening_ports.empty() && is_searched(); }
  bool is_destination_of(const Flow& flow) const {
    return service.address == flow.destination && port == flow.destination_port;
  }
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
  int64_t path_change_ms = kNeverMs;        // of the set of filters in the path
  int64_t player_connection_ms = kNeverMs;  // a server last opened a connection that was no probe's
  int64_t overload_ms = kNeverMs;           // a node last shed SYNs
  size_t excluded_server_count = 0;         // they may receive probes, and are not asked
  std::vector<ProbeOutcome> outcomes;       // of the last kProbeHistoryMs, without repeats
  std::vector<ProbedNode> nodes;            // indexed like the statuses
  std::vector<ProbedService> services;
  std::vector<AddressSamples> addresses;
  // The share of samples that failed while no filter was in the path. It lasts until the losses end.
  double baseline_loss_share = 0;
  // The last poll without a filter in the path, and the one after it.
  int64_t unfiltered_ms = kNeverMs;
  int64_t insertion_ms = INT64_MAX;
  int64_t direct_arrival_ms = kNeverMs;  // a probe last reached a server before an insertion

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
