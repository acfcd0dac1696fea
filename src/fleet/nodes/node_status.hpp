// The parts of a node's /status that the operator's commands use.
#pragma once

#include <array>
#include <map>

#include "fleet/nodes/denials.hpp"
#include "fleet/nodes/inventory.hpp"
#include "fleet/nodes/node_report.hpp"
#include "node/flood.hpp"
#include "node/probe_reporter.hpp"

namespace syntick {

template <class Value>
struct Traffic {
  Value syns{};                // for a protected service, answered or not
  Value shed_syns{};           // refused under overload
  Value completions{};         // with a valid cookie
  Value connections_opened{};  // by Linux's handshake or by a cookie
  Value drops{};               // shed or malformed
  Value service_packets{};     // all but those for other addresses and ports, such as the router's probes
  Value queue_overflows{};     // packets that a filter lost before it saw them
  std::array<Value, kFloodKindCount> kinds{};  // by TrafficKind; 0.3.0 does not report them
  Denials<Value> denials{};                    // part of `drops`
};

// Applies `combine` to each pair of like fields.
template <class Result, class Combine>
Traffic<Result> combine_traffic(const Traffic<uint64_t>& left, const Traffic<uint64_t>& right,
                                Combine combine) {
  Traffic<Result> result{combine(left.syns, right.syns),
                         combine(left.shed_syns, right.shed_syns),
                         combine(left.completions, right.completions),
                         combine(left.connections_opened, right.connections_opened),
                         combine(left.drops, right.drops),
                         combine(left.service_packets, right.service_packets),
                         combine(left.queue_overflows, right.queue_overflows)};
  for (uint32_t kind = 0; kind < kFloodKindCount; ++kind)
    result.kinds[kind] = combine(left.kinds[kind], right.kinds[kind]);
  for (size_t index = 0; index < kDenialNames.size(); ++index)
    result.denials[index] = combine(left.denials[index], right.denials[index]);
  return result;
}

struct NodeStatus {
  InventoryNode node;
  NodeReport report;
  bool is_connection_refused = false;  // the host is up and the daemon is not, so overload is not the cause
  bool is_process_stopped = false;     // the host refuses the connection, or accepts it and nothing replies
  bool is_filter = false;
  bool is_ready = false;
  bool is_draining = false;       // a server that refuses new connections on purpose
  bool is_on_standby = false;     // a filter that passes SYNs at present
  size_t current_peer_count = 0;  // the other servers whose sessions a server knows, and would forward
  bool is_tunnel = false;         // a filter whose packets reach the router in UDP datagrams
  bool can_screen = false;        // a filter that would drop a flood of forged ACKs or RSTs
  bool limits_other_ports = false;
  std::vector<std::string> readiness_problems{};
  std::vector<std::string> directory_problems{};  // of a node with `peer`
  std::vector<std::string> followed_servers{};    // whose feeds a filter reads; sorted
  // As `peer` lists a server. Empty if its own list omits it, and absent if it has no feed.
  std::optional<std::string> feed_endpoint{""};
  bool is_simulated = false;            // a server of the lab
  std::vector<std::string> services{};  // sorted
  int64_t uptime_ms = 0;
  int64_t cookie_revision = 1;
  std::optional<int64_t> max_mss{};  // the largest keyring MSS that its interface carries
  uint8_t disabled_tcp_options = 0;  // by a server's sysctls
  std::vector<Flood> floods{};
  ExcessRates excess_rates{};
  Traffic<uint64_t> counts{};
  std::map<std::string, uint64_t> service_connections{};  // that a server has opened
  std::optional<ProbeReport> probes{};                    // empty without a reply

  bool has_reply() const { return report.error.empty(); }
  bool is_silent_server() const { return !node.is_filter && !has_reply(); }
  // A silent server that the router no longer uses, as during its reboot.
  bool is_withdrawn() const { return is_draining && !has_reply(); }
  std::optional<uint64_t> get_next_probe_index() const {
    return probes ? std::optional(probes->get_end_index()) : std::nullopt;
  }
};

// Fills `status` from the body of a reply. Throws if it is not a node's status.
void parse_status_body(std::string_view body, NodeStatus& status);

// What the node counted between two replies, apart from the handshakes of the probes that `later` reports.
// Empty if a reply is missing or the node restarted in between.
std::optional<Traffic<uint64_t>> subtract_counts(const NodeStatus& earlier, const NodeStatus& later);
// The same per second.
std::optional<Traffic<double>> compute_rates(const NodeStatus& earlier, const NodeStatus& later);

std::vector<NodeReport> get_reports(std::span<const NodeStatus> statuses);

}  // namespace syntick
