#include "simulation/fleet.hpp"

#include <algorithm>

#include "base/endpoint.hpp"
#include "fleet/probes/probe_client.hpp"
#include "keyring/derive.hpp"

namespace syntick::simulation {
namespace {

constexpr size_t kFloodSynCount = 4096;
constexpr int64_t kSourceReadIntervalMs = 1000;
constexpr int64_t kTimerIntervalMs = 20;
constexpr int64_t kBaseDelayMs = 5;
constexpr int64_t kMaxDuplicateDelayMs = 10'000;

std::vector<Packet> draw_flood(Context& context) {
  std::vector<Packet> flood;
  while (flood.size() < kFloodSynCount) flood.emplace_back(context.draw_syn());
  return flood;
}

}  // namespace

Fleet::Fleet(Context& context)
    : master{.fleet_id = "simulation", .keys = {context.draw_key()}},
      flood(draw_flood(context)),
      nodes(make_nodes(context)),
      router(context, nodes),
      context_(context),
      loss_probability_(context.options.max_loss_probability * context.random.draw_fraction()),
      duplication_probability_(0.05 * context.random.draw_fraction()),
      max_jitter_ms_(context.draw_between(1, context.options.max_jitter_ms)) {
  const int64_t max_offset_ms = context.draw_with_bounds(0, kMaxClockSkewMs);
  for (Node& node : nodes) start_node(node, max_offset_ms);
  context.schedule_periodically(kTimerIntervalMs,
                                [this] { std::ranges::for_each(nodes, &Node::run_timers); });
}

std::deque<Node> Fleet::make_nodes(Context& context) const {
  std::deque<Node> new_nodes;
  for (uint32_t index = 0; index < context.options.filter_count; ++index) {
    new_nodes.emplace_back(context, Role::kFilter, index, master, flood);
  }
  for (uint32_t index = 0; index < context.options.server_count; ++index) {
    new_nodes.emplace_back(context, Role::kServer, index, master, flood);
  }
  return new_nodes;
}

void Fleet::start_node(Node& node, int64_t max_clock_offset_ms) {
  node.send_to_client = [this, &node](Packet packet) {
    if (cross_hop(node.is_server() ? Hop::kServerReply : Hop::kFilterReply, &node, packet))
      transmit_packet(packet, &Fleet::deliver_to_client);
  };
  node.set_clock_offset(context_.draw_with_bounds(0, max_clock_offset_ms));
  node.start_process();
  node.read_source();
  context_.schedule_after(context_.draw_between(0, kSourceReadIntervalMs),
                          [this, &node] { schedule_source_reads(node); });
}

void Fleet::schedule_source_reads(Node& node) {
  context_.schedule_periodically(kSourceReadIntervalMs, [this, &node] {
    if (node.has_unread_keyring()) before_keyring_change(node);
    node.read_source();
  });
}

void Fleet::send_to_service(const Packet& packet) { transmit_packet(packet, &Fleet::route_packet); }

uint32_t Fleet::add_operator_machine(std::function<void(const Packet&)> receive_packet) {
  operator_machines_.push_back(std::move(receive_packet));
  return operator_machines_.size() - 1;
}

std::vector<NodeStatus> Fleet::fetch_statuses(int64_t clock_offset_ms, std::span<const NodeStatus> previous) {
  std::vector<Fingerprint> master_keys;
  std::ranges::transform(master.keys, std::back_inserter(master_keys), derive_fingerprint);
  const int64_t now_ms = context_.get_time_ms();
  std::vector<std::string> service_names;
  std::ranges::transform(list_services(context_.services), std::back_inserter(service_names), format_service);
  std::ranges::sort(service_names);
  std::vector<NodeStatus> statuses;
  statuses.reserve(nodes.size());
  for (Node& node : nodes) {
    NodeStatus& status = statuses.emplace_back(NodeStatus{.node = {.name = node.get_name(),
                                                                   .admin = "",
                                                                   .is_filter = !node.is_server(),
                                                                   .route_address = "198.18.2.1"},
                                                          .report = {.name = node.get_name()},
                                                          .is_connection_refused = !node.has_daemon()});
    NodeReport& report = status.report;
    if (!node.has_daemon() || now_ms < std::max(node.faults.pause_end_ms, node.faults.admin_outage_end_ms)) {
      report.error = status.is_connection_refused ? "connection refused" : "timed out";
      continue;
    }
    report.keyring = node.get_keyring_report();
    report.request_time_ms = now_ms + clock_offset_ms - context_.draw_between(0, kMaxStatusDelayMs);
    report.reply_time_ms = now_ms + clock_offset_ms + context_.draw_between(0, kMaxStatusDelayMs);
    for (const KeyReport& key : report.keyring.keys) {
      if (std::ranges::count(master_keys, key.fingerprint) != 0)
        report.authenticated_keys.push_back(key.fingerprint);
    }
    status.is_filter = !node.is_server();
    status.is_ready = node.is_ready();
    status.uptime_ms = now_ms - node.get_start_time_ms();
    status.counts = node.client_counts;
    status.services = service_names;
    for (const std::string& service : status.services) {
      if (node.is_server()) status.service_connections[service] = node.service_connection_counts[service];
    }
    status.is_draining = node.is_draining;
    status.floods = node.floods;
    status.probes = node.read_probe_report(previous.size() < statuses.size()
                                               ? std::nullopt
                                               : previous[statuses.size() - 1].get_next_probe_index());
  }
  return statuses;
}

bool Fleet::has_refused_cookies(const Node& filter) const {
  if (filter.get_generation() == 0) return false;
  const auto refusal_count = std::ranges::count_if(nodes, [&](const Node& server) {
    // A server that has missed an emergency rotation cannot authenticate its report.
    if (!server.is_server() || !server.has_daemon() ||
        server.get_generation() < std::max<int64_t>(emergency_generation, 1)) {
      return false;
    }
    return filter.get_generation() < emergency_generation ||
           (!filter.has_correct_clock() && server.has_correct_clock());
  });
  return 2 * refusal_count > context_.options.server_count;
}

Node& Fleet::draw_server() {
  return nodes[context_.options.filter_count + context_.random.draw_below(context_.options.server_count)];
}

bool Fleet::cross_hop(Hop hop, const Node* node, Packet& packet) const {
  return std::ranges::all_of(packet_faults,
                             [&](const PacketFault& fault) { return fault(hop, node, packet); });
}

void Fleet::transmit_packet(const Packet& packet, Receiver receiver) {
  const auto schedule_copy = [&](int64_t max_extra_delay_ms) {
    context_.schedule_after(kBaseDelayMs + context_.draw_between(0, max_extra_delay_ms),
                            [this, packet, receiver] { (this->*receiver)(packet); });
  };
  const PacketView view = packet.get_view();
  uint64_t& digest = context_.report.packet_digest;
  digest = lab::derive_seed(digest + sum_bytes(view.data, view.size / 2), context_.get_time_ms());
  if (context_.random.draw_bernoulli(loss_probability_)) return;
  schedule_copy(max_jitter_ms_);
  if (!context_.random.draw_bernoulli(duplication_probability_)) return;
  schedule_copy(context_.random.draw_bernoulli(0.5) ? max_jitter_ms_ : kMaxDuplicateDelayMs);
}

void Fleet::route_packet(Packet packet) {
  if (!cross_hop(Hop::kToRouter, nullptr, packet)) return;
  const Segment segment = packet.parse();
  const Flow& flow = segment.flow;
  const bool is_control = has_control_rule && segment.traffic_class >> 2 == kControlDscp;
  const bool is_diverted = !is_operator_address(flow.source) || (diverts_probes && !is_control);
  Node* filter = is_diverted ? router.select_filter(flow) : nullptr;
  if (filter == nullptr || flow.destination == undiverted_address) return deliver_to_server(packet);
  const int64_t delay_ms = std::max<int64_t>(filter->faults.pause_end_ms - context_.get_time_ms(), 1);
  context_.schedule_after(delay_ms, [this, filter, packet] { deliver_to_filter(*filter, packet); });
}

Node::Response Fleet::deliver_to_node(Node& node, const Packet& packet) {
  if (!node.is_running()) return {};
  const uint64_t old_acceptance_count = node.get_acceptance_count();
  Node::Response response = node.receive_packet(packet);
  const uint64_t acceptance_count = node.get_acceptance_count() - old_acceptance_count;
  const bool is_syn = packet.parse().is_syn();
  Traffic<uint64_t>& counts = node.client_counts;
  ++counts.service_packets;
  counts.syns += is_syn ? 1 : 0;
  counts.shed_syns += is_syn && response.verdict == Verdict::kDrop ? 1 : 0;
  if (acceptance_count > 0 && node.is_server()) {
    const Flow flow = packet.parse().flow;
    ++node.service_connection_counts[format_endpoint({flow.destination, flow.destination_port})];
  }
  counts.completions += acceptance_count;
  counts.connections_opened += node.is_server() ? acceptance_count : 0;
  return response;
}

void Fleet::deliver_to_filter(Node& filter, Packet packet) {
  if (!cross_hop(Hop::kToFilter, &filter, packet)) return;
  const Node::Response response = deliver_to_node(filter, packet);
  if (response.verdict == Verdict::kPass && cross_hop(Hop::kFilterForward, &filter, packet))
    deliver_to_server(packet, true);
  if (!response.syn_ack) return;
  context_.count_event("client SYNs answered by a filter");
  const bool has_path_fault = context_.get_time_ms() < filter.faults.path_fault_end_ms;
  if (has_path_fault || !filter.has_correct_clock())
    failed_flows_.insert(compute_flow_hash(packet.parse().flow));
  if (!has_path_fault && context_.options.defect != Defect::kRewrittenCookies) {
    return filter.send_to_client(*response.syn_ack);
  }
  Segment syn_ack = response.syn_ack->parse();
  ++syn_ack.sequence;
  filter.send_to_client(Packet(syn_ack));
}

void Fleet::deliver_to_server(Packet packet, bool is_from_filter) {
  const Segment segment = packet.parse();
  Node& server =
      router.select_server(hashes_ingress_port && is_from_filter ? segment.flow.get_reverse() : segment.flow);
  if (!cross_hop(Hop::kToServer, &server, packet)) return;
  // Cookies may open connections until the last has ended, which only delays the withdrawal.
  if (!server.has_listener() && (segment.is_syn() || server.get_connection_count() == 0)) {
    failed_flows_.insert(compute_flow_hash(segment.flow));
    return;
  }
  const Node::Response response = deliver_to_node(server, packet);
  if (!response.syn_ack) return;
  context_.count_event("client SYNs answered by a server");
  server.send_to_client(*response.syn_ack);
}

void Fleet::deliver_to_client(Packet packet) {
  if (!cross_hop(Hop::kToClient, nullptr, packet)) return;
  const Address destination = packet.parse().flow.destination;
  if (is_operator_address(destination)) return operator_machines_.at(get_machine_index(destination))(packet);
  if (test::kServices.contains_address(destination)) {
    context_.record_violation(Promise::kP6, "a node sent a packet to the service address");
  }
  on_client_packet(packet);
}

}  // namespace syntick::simulation
