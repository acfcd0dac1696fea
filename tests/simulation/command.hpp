// What `status`, `insert` and `watch` share: the polls of the nodes, and the production probes.
#pragma once

#include "fleet/probes/probe_monitor.hpp"
#include "simulation/fleet.hpp"

namespace syntick::simulation {

class Command final : private ProbeNetwork {
 public:
  // It runs on a machine of its own, whose clock is wrong by up to a minute. It excludes the last servers.
  Command(Context& context, Fleet& fleet, ProbeRate rate, size_t excluded_server_count = 0);

  void poll_nodes(const RouteStates& routes);
  void restart();

  const FleetView& get_view() const { return view_.value(); }
  const ProbeDiagnosis& get_diagnosis() const { return monitor.get_diagnosis(); }

  ProbeMonitor monitor;
  bool is_cut_off = false;
  uint64_t syn_count = 0;

 private:
  bool open_flow(Flow& flow) override;
  void close_flow(const Flow& /*flow*/) override {}
  void send_packet(const Segment& segment, PacketView packet) override;

  Context& context_;
  Fleet& fleet_;
  const ProbeRate rate_;
  const size_t excluded_server_count_;
  const int64_t clock_offset_ms_;
  const uint32_t machine_index_;
  ProbeClient client_;
  std::optional<FleetView> view_;
};

}  // namespace syntick::simulation
