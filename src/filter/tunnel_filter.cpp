#include "filter/tunnel_filter.hpp"

#include <algorithm>

namespace syntick {
namespace {

void write_passed_packets(TunnelWriter& writer, uint32_t destination, std::span<const PacketView> packets,
                          const BatchResult& result) {
  for (const uint16_t index : std::span(result.other_indexes, result.other_count)) {
    if (get_verdict(result.outcomes[index]) != Verdict::kPass) continue;
    writer.forward_packet(destination, packets[index]);
    // A truncated packet for another address passes too, and must not swallow the next one.
    if (!is_whole_packet(packets[index])) writer.end_datagram(destination);
  }
}

// The answered SYNs are the runs between the other packets. The shed SYNs all come after them.
void write_replies(TunnelWriter& writer, uint32_t destination, const BatchResult& result) {
  uint32_t first = 0;
  uint32_t remaining_count = result.reply_count;
  for (uint32_t other = 0; remaining_count != 0; ++other) {
    const uint32_t run_end = other < result.other_count ? result.other_indexes[other] : kMaxBatchSize;
    const uint32_t count = std::min(run_end - first, remaining_count);
    if (count != 0) writer.write_replies(destination, result, first, first + count);
    remaining_count -= count;
    first = run_end + 1;
  }
}

}  // namespace

void filter_received_packets(TunnelPort& port, Filter& filter, const LiveKeys& keys) {
  while (const TunnelBatch* batch = port.read_batch()) {
    const BatchResult& result = filter.process_batch(batch->packets, keys);
    const uint32_t destination = port.find_destination(batch->peer);
    write_passed_packets(port.get_writer(), destination, batch->packets, result);
    write_replies(port.get_writer(), destination, result);
  }
  port.flush_packets();
}

}  // namespace syntick
