#include "server/syn/syn_path.hpp"

#include "server/syn/tuple_bitmap.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kMinPollIntervalNs = 5 * kNanosecondsPerMillisecond;
constexpr int64_t kMaxPollIntervalNs = 50 * kNanosecondsPerMillisecond;

}  // namespace

SynPath::SynPath(Node& node, const std::vector<Interface>& interfaces, const Programs& programs,
                 bool uses_xdp)
    : probe_log_(programs.get_object().map_value<ProbeLog>("probe_log")),
      sample_ring_(programs.get_object().map_value<SampleRing>("sample_ring")),
      floods_(programs.get_object().map_value<FloodState>("flood_state")),
      neighbour_monitor_(programs.get_object().map_value<RouteTable>("route_table")),
      overload_monitor_(interfaces, programs, *floods_) {
  for (const Interface& interface : interfaces) {
    if (uses_xdp) {
      xdp_fronts_.emplace_back(node, interface, programs, *floods_);
    } else {
      detach_xdp_front(interface);
    }
  }
  report_xdp_fronts(node, xdp_fronts_);
  mark_all_tuples(*floods_);
  node.set_probe_log(*probe_log_);
  node.set_sample_ring(*sample_ring_);
  node.add_worker("replies", [this](WorkerContext& context) { run(context); });
  node.add_worker("tuples", [this](WorkerContext& context) { maintain_tuple_bitmap(*floods_, context); });
}

void SynPath::run(WorkerContext& context) {
  while (context.continue_running()) {
    // A lookup may wait for the kernel's routing lock.
    context.run_blocking([&] { neighbour_monitor_.update_gateways(); });
    overload_monitor_.update_limit();
    context.wait_for_timeout(kMinPollIntervalNs);
    context.wait_for_input(neighbour_monitor_.get_descriptor(), kMaxPollIntervalNs);
  }
}

}  // namespace syntick::server
