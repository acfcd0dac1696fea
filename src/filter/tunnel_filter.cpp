#include "filter/tunnel_filter.hpp"

#include <array>
#include <numeric>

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

void write_replies(TunnelWriter& writer, uint32_t destination, const BatchResult& result,
                   uint32_t packet_count) {
  static constexpr auto kAllIndexes = [] {
    std::array<uint16_t, kMaxBatchSize> all{};
    std::iota(all.begin(), all.end(), 0);
    return all;
  }();
  if (result.reply_count == packet_count)
    return writer.write_replies(destination, result, std::span(kAllIndexes).first(packet_count));
  uint16_t indexes[kMaxBatchSize];
  uint32_t count = 0;
  visit_outcomes(result.outcomes, packet_count, Outcome::kSynAnswered,
                 [&](uint32_t index) { indexes[count++] = static_cast<uint16_t>(index); });
  writer.write_replies(destination, result, {indexes, count});
}

}  // namespace

uint64_t filter_received_packets(TunnelPort& port, Filter& filter, const LiveKeys& keys) {
  uint64_t packet_count = 0;
  while (const TunnelBatch* batch = port.read_batch()) {
    packet_count += batch->packets.size();
    const BatchResult& result = filter.process_batch(batch->packets, keys);
    const uint32_t destination = port.find_destination(batch->peer);
    write_passed_packets(port.get_writer(), destination, batch->packets, result);
    write_replies(port.get_writer(), destination, result, static_cast<uint32_t>(batch->packets.size()));
  }
  port.flush_packets();
  return packet_count;
}

}  // namespace syntick
