#include "filter/tunnel_worker.hpp"

#include <utility>

#include "filter/tunnel_filter.hpp"

namespace syntick {

void TunnelWorker::run(WorkerContext& context) {
  const std::array descriptors = {port.get_descriptor(), backlogs.get_descriptor()};
  while (context.continue_running()) {
    if (!serve_own_queue() && !serve_backlogged_queue())
      context.wait_for_input(descriptors, early_drop.is_dropping() ? EarlyDropController::kIntervalNs
                                                                   : WorkerContext::kNoTimeout);
    update_early_drop();
  }
}

bool TunnelWorker::serve_own_queue() {
  const int64_t start_ns = get_monotonic_ns();
  if (!port.receive_datagrams()) {
    backlogs.set_backlogged(index, false);
    return false;
  }
  const int64_t now_ns = get_monotonic_ns();
  QueueState queue = port.get_reader().measure_queue(now_ns);
  load.dropped_message_count += queue.overflow_count;
  // The kernel counts both kinds of drop together. An overflow also shows in the fill ratio.
  if (early_drop.is_dropping()) filter.count_early_drops(std::exchange(queue.overflow_count, 0));
  filter.update_load(now_ns, queue);
  backlogs.set_backlogged(index, filter.is_backlogged());
  const Counter& shed_syns = filter.get_counters().packets[static_cast<size_t>(Outcome::kShed)];
  const uint64_t old_shed_count = shed_syns.get();
  load.packet_count += filter_received_packets(port, filter, keys.get_live_keys(get_unix_time_ms()));
  load.shed_count += shed_syns.get() - old_shed_count;
  load.received_message_count += port.get_reader().get_message_count();
  // A worker that finds a backlog has been waiting for its CPU, and not for packets.
  const int64_t previous_end_ns = std::exchange(serve_end_ns, get_monotonic_ns());
  load.busy_ns += serve_end_ns - (queue.is_drained ? start_ns : std::max(previous_end_ns, load_start_ns));
  return true;
}

void TunnelWorker::update_early_drop() {
  load.duration_ns = get_monotonic_ns() - load_start_ns;
  if (load.duration_ns < EarlyDropController::kIntervalNs) return;
  load_start_ns += load.duration_ns;
  if (early_drop.update(std::exchange(load, {})))
    set_early_drop(port.get_reader().get_socket(), early_drop.get_pass_share());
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
