#include "simulation/command.hpp"

namespace syntick::simulation {
namespace {

constexpr int64_t kProbeTickMs = 10;

}  // namespace

Command::Command(Context& context, Fleet& fleet, ProbeRate rate, size_t excluded_server_count)
    : monitor(rate, excluded_server_count, {}),
      context_(context),
      fleet_(fleet),
      rate_(rate),
      excluded_server_count_(excluded_server_count),
      clock_offset_ms_(context.start_unix_time_ms + context.draw_between(-60'000, 60'000)),
      machine_index_(fleet.add_operator_machine([this](const Packet& packet) {
        client_.receive_packet(packet.get_view(), context_.get_time_ms());
      })),
      client_(*this, context.random.draw_bits()) {
  context.schedule_periodically(kProbeTickMs, [this] { client_.run_timers(context_.get_time_ms()); });
}

void Command::poll_nodes(const RouteStates& routes) {
  const int64_t now_ms = context_.get_time_ms();
  std::vector<NodeStatus> statuses =
      fleet_.fetch_statuses(clock_offset_ms_, view_ ? view_->statuses : std::span<const NodeStatus>());
  statuses.resize(statuses.size() - excluded_server_count_);
  for (NodeStatus& status : statuses) {
    if (is_cut_off)
      status = {.node = status.node, .report = {.name = status.node.name, .error = "timed out"}};
  }
  view_ = make_view(fleet_.master, std::move(statuses), now_ms, view_ ? &*view_ : nullptr);
  client_.apply_plan(monitor.update(*view_, routes, {client_.take_exchanges()}, now_ms), now_ms);
}

void Command::restart() {
  monitor = ProbeMonitor(rate_, excluded_server_count_, {});
  view_.reset();
  client_.apply_plan({}, context_.get_time_ms());
}

bool Command::open_flow(Flow& flow) {
  flow.source = get_operator_address(machine_index_, flow.is_ipv4());
  return true;
}

void Command::send_packet(const Segment& /*segment*/, PacketView packet) {
  const Packet copy(packet);
  if (copy.parse().is_syn()) ++syn_count;
  if (!is_cut_off) fleet_.send_to_service(copy);
}

}  // namespace syntick::simulation
