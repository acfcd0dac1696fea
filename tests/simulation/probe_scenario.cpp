#include "simulation/probe_scenario.hpp"

namespace syntick::simulation {
namespace {

constexpr int64_t kLoadIntervalMs = 10;
constexpr int64_t kPlayerSessionMs = 200;
constexpr uint32_t kForgedPacketsPerInterval = 20;
constexpr uint64_t kReportedFloodRate = 1'000'000;
constexpr int64_t kMaxRouteCommandMs = 300;

// Offsets in the TCP header.
constexpr uint32_t kPortsOffset = 0;
constexpr uint32_t kAcknowledgementOffset = 8;
constexpr uint32_t kFlagsOffset = 12;

}  // namespace

ProbeScenario::ProbeScenario(const Options& options) : context(options), fleet(context) {
  fleet.before_keyring_change = [](Node&) {};
  fleet.on_client_packet = [this](const Packet& packet) {
    const Segment reply = packet.parse();
    // Only the players' ports are even.
    if ((reply.flags & kSyn) == 0 || reply.flow.destination_port % 2 != 0) return;
    Segment segment = make_completion(reply);
    fleet.send_to_service(Packet(segment));
    segment.flags = kRst;
    context.schedule_after(kPlayerSessionMs, [this, segment] { fleet.send_to_service(Packet(segment)); });
  };
  for (size_t index = 0; index < options.filter_count; ++index) fleet.router.insert_filter(get_filter(index));
}

void ProbeScenario::start_players(uint32_t connection_rate) {
  context.schedule_periodically(kLoadIntervalMs, [this, connection_rate] {
    for (int64_t count = 0; count < connection_rate * kLoadIntervalMs / 1000; ++count) {
      Segment syn = context.draw_syn();
      syn.flow.source_port &= ~1;
      fleet.send_to_service(Packet(syn));
    }
  });
}

void ProbeScenario::start_syn_flood() {
  for (size_t index = 0; index < context.options.filter_count; ++index) {
    get_filter(index).faults.overload_end_ms = INT64_MAX;
    get_filter(index).floods = {
        {TrafficKind::kSyn, "192.0.2.1:443", kReportedFloodRate, kReportedFloodRate, 1}};
  }
  context.schedule_periodically(kLoadIntervalMs, [this] {
    for (uint32_t count = 0; count < kForgedPacketsPerInterval; ++count) {
      Segment syn = context.draw_syn();
      syn.flow.source_port |= 1;
      syn.window = kProbeWindow;
      fleet.send_to_service(Packet(syn));
    }
  });
}

void ProbeScenario::start_ack_flood(double loss_share) {
  for (size_t index = 0; index < context.options.server_count; ++index)
    get_server(index).floods = {
        {TrafficKind::kAck, "192.0.2.1:443", kReportedFloodRate, kReportedFloodRate, 1}};
  drop_packets(Hop::kToServer, nullptr, match_randomly(loss_share));
  context.schedule_periodically(kLoadIntervalMs, [this] {
    for (uint32_t count = 0; count < kForgedPacketsPerInterval; ++count) {
      const Segment syn = context.draw_syn();
      fleet.send_to_service(Packet(Segment{syn.flow, syn.sequence, ~syn.sequence, kProbeWindow, kAck}));
    }
  });
}

void ProbeScenario::start_imitator() {
  // Its copies have ports below those of probes.
  constexpr uint32_t kProbePortBit = 0x8000;
  fleet.packet_faults.emplace_back([this](Hop hop, const Node*, Packet& packet) {
    if (hop != Hop::kToRouter) return true;
    const Segment segment = packet.parse();
    if (!is_operator_address(segment.flow.source) || segment.flow.source_port < kProbePortBit) return true;
    for (const uint32_t flags : {0, kSyn | kAck}) {
      Packet copy = packet;
      copy.flip_tcp_bits(kPortsOffset, (kProbePortBit | context.random.draw_below(kProbePortBit)) << 16);
      if (segment.is_syn()) copy.flip_tcp_bits(kFlagsOffset, flags << 16);
      fleet.send_to_service(copy);
    }
    return true;
  });
}

void ProbeScenario::drop_packets(Hop hop, const Node* node, PacketMatcher matches) {
  fleet.packet_faults.emplace_back(
      [=, matches = std::move(matches)](Hop packet_hop, const Node* packet_node, Packet& packet) {
        return packet_hop != hop || (node != nullptr && packet_node != node) ||
               (matches && !matches(packet.parse()));
      });
}

ProbeScenario::PacketMatcher ProbeScenario::match_flows(uint32_t percentage) {
  return [percentage, key = SipKey{context.random.draw_bits(), 1}](const Segment& segment) {
    return hash_flow(key, segment.flow, 0) % 100 < percentage;
  };
}

ProbeScenario::PacketMatcher ProbeScenario::match_randomly(double share) {
  return [this, share](const Segment&) { return context.random.draw_bernoulli(share); };
}

void ProbeScenario::refuse_cookies(Node& server, bool refuses_own_handshakes) {
  fleet.packet_faults.emplace_back(
      [&server, refuses_own_handshakes](Hop hop, const Node* node, Packet& packet) {
        if (hop != Hop::kToServer || node != &server) return true;
        const Segment segment = packet.parse();
        // The simulated server has no other handshake than a cookie's, so a control is known by its kind.
        const bool is_control = static_cast<ProbeKind>(segment.sequence >> 1 & 3) == ProbeKind::kControl;
        if (segment.is_completion_candidate() && (refuses_own_handshakes || !is_control))
          packet.flip_tcp_bits(kAcknowledgementOffset, 1 << 20);
        return true;
      });
}

void ProbeScenario::limit_probe_connections(Node& server, int64_t interval_ms, int64_t burst_size) {
  fleet.packet_faults.emplace_back([=, this, &server, empty_times_ms = std::array{kNeverMs, kNeverMs}](
                                       Hop hop, const Node* node, Packet& packet) mutable {
    const Segment segment = packet.parse();
    const bool is_completion = segment.is_completion_candidate() && segment.sequence % 2 == 1;
    if (hop != Hop::kToServer || node != &server || !is_operator_address(segment.flow.source) ||
        !is_completion || !opens_connection(static_cast<ProbeKind>(segment.sequence >> 1 & 3))) {
      return true;
    }
    int64_t& empty_ms = empty_times_ms[segment.flow.is_ipv4()];  // when the token bucket was empty
    empty_ms = std::max(empty_ms, context.get_time_ms() - burst_size * interval_ms);
    if (empty_ms + interval_ms > context.get_time_ms()) {
      packet.flip_tcp_bits(kAcknowledgementOffset, 1 << 20);
    } else {
      empty_ms += interval_ms;
    }
    return true;
  });
}

RouteStates ProbeScenario::read_routes() const {
  RouteStates routes;
  for (size_t index = 0; index < context.options.filter_count; ++index)
    routes[fleet.nodes[index].get_name()] = fleet.router.get_state(fleet.nodes[index]);
  return routes;
}

void ProbeScenario::start_watch() {
  commands_.emplace_front(context, fleet, ProbeRate::kContinuous);
  poll_for_watch();
  watch_routes_ = read_routes();
  context.schedule_periodically(1000, [this] { watch_routes_ = read_routes(); });
  context.schedule_periodically(kProbePollIntervalMs, [this] { poll_for_watch(); });
}

void ProbeScenario::poll_for_watch() {
  Command& command = get_watch_command();
  command.poll_nodes(watch_routes_);
  const WatchDecisions decisions = watch_.update(command.get_view(), watch_routes_, command.get_diagnosis());
  const auto run_command = [&](const NodeProblem& problem, bool is_ejection) {
    context.schedule_after(context.draw_between(1, kMaxRouteCommandMs), [=, this] {
      Node& filter = *std::ranges::find(fleet.nodes, problem.name, &Node::get_name);
      if (is_ejection && fleet.is_inserted(filter)) ejections.push_back({problem, context.get_time_ms()});
      fleet.router.set_ejected(filter, is_ejection);
      watch_routes_ = read_routes();
    });
  };
  for (const NodeProblem& ejection : decisions.ejections) run_command(ejection, true);
  for (const std::string& name : decisions.restorations) run_command({name, ""}, false);
}

const Command& ProbeScenario::run_status(size_t excluded_server_count) {
  Command& command = commands_.emplace_back(context, fleet, ProbeRate::kBrief, excluded_server_count);
  command.poll_nodes({});
  for (int64_t elapsed_ms = 0; elapsed_ms < kProbeCoverageTimeoutMs; elapsed_ms += kProbePollIntervalMs) {
    run_for(kProbePollIntervalMs);
    command.poll_nodes(read_routes());
    if (command.get_diagnosis().is_conclusive()) break;
  }
  return command;
}

InsertionResult ProbeScenario::run_insert(const std::function<void()>& route_command) {
  const size_t filter_count = context.options.filter_count;
  for (size_t index = 0; index < filter_count; ++index) fleet.router.remove_filter(get_filter(index));
  Command& command = commands_.emplace_back(context, fleet, ProbeRate::kBrief);
  command.poll_nodes({});
  run_for(2 * kProbePollIntervalMs);
  command.poll_nodes({});
  InsertionCheck check(command.get_view().traffic, context.get_time_ms());
  for (size_t index = 0; index < filter_count; ++index) fleet.router.insert_filter(get_filter(index));
  const RouteStates routes = read_routes();
  if (route_command) route_command();
  command.monitor.restart_coverage(context.get_time_ms());
  command.poll_nodes(routes);
  while (true) {
    run_for(kProbePollIntervalMs);
    command.poll_nodes(routes);
    if (const auto result = check.update(command.get_view(), command.get_diagnosis())) return *result;
  }
}

}  // namespace syntick::simulation
