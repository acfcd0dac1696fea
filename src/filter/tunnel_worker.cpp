#include "filter/tunnel_worker.hpp"

#include "filter/tunnel_filter.hpp"

namespace syntick {

void TunnelWorker::run(WorkerContext& context) {
  const std::array descriptors = {port.get_descriptor(), backlogs.get_descriptor()};
  while (context.continue_running()) {
    if (!serve_own_queue() && !serve_backlogged_queue()) context.wait_for_input(descriptors);
  }
}

bool TunnelWorker::serve_own_queue() {
  if (!port.receive_datagrams()) {
    backlogs.set_backlogged(index, false);
    return false;
  }
  const int64_t now_ns = get_monotonic_ns();
  filter.update_load(now_ns, port.get_reader().measure_queue(now_ns));
  backlogs.set_backlogged(index, filter.is_backlogged());
  filter_received_packets(port, filter, keys.get_live_keys(get_unix_time_ms()));
  return true;
}

// This can reorder a flow's packets, which costs less than the SYNs that the other worker would shed.
bool TunnelWorker::serve_backlogged_queue() {
  const UdpSocket* socket = backlogs.find_backlogged_socket(index);
  if (socket == nullptr || !port.get_reader().receive_datagrams(*socket)) return false;
  // Only the socket's own worker tracks its delay and drops. An overflow also shows in the fill ratio.
  filter.update_load(get_monotonic_ns(),
                     {.fill_share = socket->read_receive_buffer().get_fill_share(), .is_drained = false});
  filter_received_packets(port, filter, keys.get_live_keys(get_unix_time_ms()));
  return true;
}

}  // namespace syntick
