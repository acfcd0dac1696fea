#include "io/tunnel_filter.hpp"

namespace syntick {

void filter_received_packets(TunnelPort& port, Filter& filter, const LiveKeys& keys, int64_t monotonic_ns) {
  filter.update_load(monotonic_ns, port.get_reader().measure_queue(monotonic_ns));
  TunnelWriter& writer = port.get_writer();
  while (const TunnelBatch* batch = port.read_batch()) {
    const BatchResult& result = filter.process_batch(batch->packets, keys);
    const uint32_t destination = port.find_destination(batch->peer);
    for (uint32_t index = 0; index < batch->packets.size(); ++index) {
      const Verdict verdict = get_verdict(result.outcomes[index]);
      if (verdict == Verdict::kReply) {
        writer.forward_packet(destination, result.get_reply(index));
      } else if (verdict == Verdict::kPass) {
        writer.forward_packet(destination, batch->packets[index]);
        // A truncated packet for another address passes too, and must not swallow the next one.
        if (!is_whole_packet(batch->packets[index])) writer.end_datagram(destination);
      }
    }
  }
  port.flush_packets();
}

}  // namespace syntick
