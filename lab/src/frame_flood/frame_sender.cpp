#include "frame_flood/frame_sender.hpp"

#include <cstring>
#include <thread>

#include "base/clock.hpp"
#include "packet/parse.hpp"

namespace syntick::lab {
namespace {

constexpr uint32_t kFrameCount = 256;
constexpr uint32_t kBatchSize = kForgeBatchSize;
constexpr auto kBurstInterval = std::chrono::microseconds(200);

}  // namespace

FrameSender::FrameSender(const FrameFloodContext& context, uint32_t worker_index)
    : context_(context),
      socket_({.interface_name = context.interface.name,
               .queue_index = worker_index,
               .frame_count = kFrameCount,
               .transmit_ring_size = kFrameCount}),
      random_(make_random(context.population.get_plan(), RandomStream::kFlood, worker_index)) {
  const std::vector<FloodPlan>& floods = context.population.get_plan().floods;
  for (uint32_t index = 0; index < floods.size(); ++index)
    streams_.push_back(
        {{context.population, index, Sequences::kDerived}, {floods[index], 1.0 / context.worker_count}});
  for (uint64_t index = 0; index < kFrameCount; ++index) free_offsets_.push_back(index * kXdpFrameSize);
}

void FrameSender::run_loop(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const auto burst_start = std::chrono::steady_clock::now();
    if (const std::optional<int64_t> start_ns = context_.start_signal.get_start_ns()) {
      const double time_s = convert_to_seconds(get_monotonic_ns() - *start_ns);
      for (Stream& stream : streams_) {
        const uint64_t due_count = stream.pacer.take_due_packets(time_s);
        for (uint64_t count = 0; count < due_count; count += kBatchSize)
          send_batch(stream.forger, std::min<uint64_t>(due_count - count, kBatchSize));
      }
      if (std::ranges::all_of(streams_,
                              [&](const Stream& stream) { return stream.pacer.is_finished(time_s); }))
        return;
    }
    std::this_thread::sleep_until(burst_start + kBurstInterval);
  }
}

// Sends fewer than `count` packets while the link is down.
void FrameSender::send_batch(const PacketForger& forger, uint32_t count) {
  std::array<ForgedPacket, kBatchSize> packets;
  std::array<xdp_desc, kBatchSize> frames;
  count = std::min<size_t>(count, free_offsets_.size());
  forger.forge_packets(random_.draw_bits(), std::span(packets).first(count));
  for (uint32_t index = 0; index < count; ++index) frames[index] = write_frame(packets[index]);
  socket_.queue_frames(std::span(frames).first(count));
  socket_.flush_frames();

  std::array<uint64_t, kFrameCount> offsets;
  const std::span<uint64_t> sent_offsets = socket_.collect_sent_frames(offsets);
  free_offsets_.insert(free_offsets_.end(), sent_offsets.begin(), sent_offsets.end());
  sent_count_.add(count);
}

xdp_desc FrameSender::write_frame(const ForgedPacket& packet) {
  const uint64_t offset = free_offsets_.back();
  free_offsets_.pop_back();
  uint8_t* frame = socket_.get_frame(offset);
  store_mac_address(frame, context_.gateway_mac);
  store_mac_address(frame + kMacAddressSize, context_.source_mac);
  store_be16(frame + 2 * kMacAddressSize, packet.bytes[0] >> 4 == 4 ? kEtherTypeIpv4 : kEtherTypeIpv6);
  uint8_t* output = frame + kEthernetHeaderSize;
  std::memcpy(output, packet.bytes.data(), packet.bytes.size());
  uint32_t size = packet.size;
  if (const SynShape* shape = context_.shape) {
    if (Segment syn; parse_segment(packet.get_view(), syn) == ParseStatus::kOk && syn.is_syn())
      size = shape->write_syn(syn, packet.bytes.data(), random_, output);
  }
  return {.addr = offset, .len = kEthernetHeaderSize + size, .options = 0};
}

}  // namespace syntick::lab
