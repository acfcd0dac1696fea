#include "flood/flood_worker.hpp"

#include <thread>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "model/lab_addresses.hpp"

namespace syntick::lab {
namespace {

// The interval between bursts, and between polls while no entry is on.
constexpr auto kBurstInterval = std::chrono::microseconds(100);
constexpr auto kIdleInterval = std::chrono::milliseconds(1);
// For one router, before the next takes over: about one send of bundles.
constexpr uint32_t kPacketsPerTurn = 1024;

// Binding to loopback keeps the kernel from routing a datagram anywhere else.
Endpoint select_local_endpoint(const std::vector<Endpoint>& routers) {
  const bool is_local = std::ranges::all_of(routers, is_loopback, &Endpoint::address);
  if (routers.front().address.is_ipv4()) return parse_endpoint(is_local ? "127.0.0.1:0" : "0.0.0.0:0");
  return parse_endpoint(is_local ? "[::1]:0" : "[::]:0");
}

}  // namespace

void FloodEntry::set_replay_packet(std::vector<uint8_t> packet) {
  Segment segment;
  const PacketView view{packet.data(), static_cast<uint32_t>(packet.size())};
  if (!is_whole_packet(view) || parse_segment(view, segment) != ParseStatus::kOk ||
      !is_lab_address(segment.flow.source) || !is_lab_address(segment.flow.destination)) {
    throw InputError(std::string("the packet to replay is not a TCP segment within ") + kLabRangesText);
  }
  if (has_replay_packet_) return;
  replay_packet_ = std::move(packet);
  has_replay_packet_ = true;
}

PacketView FloodEntry::get_replay_packet() const {
  if (!has_replay_packet_) return {};
  return {replay_packet_.data(), static_cast<uint32_t>(replay_packet_.size())};
}

FloodWorker::FloodWorker(const FloodContext& context, uint32_t worker_index)
    : context_(context),
      socket_(select_local_endpoint(context.routers)),
      writer_(socket_, static_cast<uint32_t>(context.routers.size()), context.options.datagrams_per_send),
      random_(make_random(context.plan, RandomStream::kFlood, worker_index)),
      router_index_(static_cast<uint32_t>(worker_index % context.routers.size())) {
  for (uint32_t index = 0; index < context.routers.size(); ++index) {
    writer_.set_destination(index, context.routers[index], context.options.format);
  }
  for (const FloodEntry& entry : context.entries) {
    streams_.emplace_back(entry, Pacer(entry.plan, 1.0 / context.total_worker_count));
  }
}

void FloodWorker::run(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const auto burst_start = std::chrono::steady_clock::now();
    const int64_t now_ns = get_monotonic_ns();
    const std::optional<int64_t> start_ns = context_.start_signal.get_start_ns();
    uint64_t sent_count = 0;
    if (start_ns && now_ns >= *start_ns) {
      const double time_s = convert_to_seconds(now_ns - *start_ns);
      for (Stream& stream : streams_) sent_count += send_due_packets(stream, time_s);
      writer_.flush_packets();
      if (std::ranges::all_of(streams_,
                              [&](const Stream& stream) { return stream.pacer.is_finished(time_s); }))
        return;
    }
    std::this_thread::sleep_until(burst_start + (sent_count == 0 ? kIdleInterval : kBurstInterval));
  }
}

uint64_t FloodWorker::send_due_packets(Stream& stream, double time_s) {
  const bool is_replay = stream.entry.plan.kind == FloodKind::kReplay;
  uint64_t count = stream.pacer.take_due_packets(time_s);
  if (!is_replay) {
    send_forged_packets(stream.entry.forger, count);
  } else if (const PacketView packet = stream.entry.get_replay_packet(); packet.size != 0) {
    send_copies(packet, count);
  } else {
    count = 0;
  }
  stream.scheduled_count.set(stream.pacer.count_scheduled_packets(time_s));
  stream.sent_count.add(count);
  return count;
}

void FloodWorker::send_forged_packets(const PacketForger& forger, uint64_t count) {
  std::array<ForgedPacket, kForgeBatchSize> storage;
  std::array<PacketView, kForgeBatchSize> views;
  while (count != 0) {
    const auto size = std::min<size_t>({count, kForgeBatchSize, kPacketsPerTurn - turn_packet_count_});
    forger.forge_packets(random_.draw_bits(), std::span(storage).first(size));
    for (size_t index = 0; index < size; ++index) views[index] = storage[index].get_view();
    writer_.forward_packets(router_index_, std::span(views).first(size));
    count -= size;
    advance_turn(size);
  }
}

void FloodWorker::send_copies(PacketView packet, uint64_t count) {
  for (; count != 0; --count) {
    writer_.write_packet(router_index_, packet);
    advance_turn(1);
  }
}

// Turns have equal packet counts and outlast bursts, so that all routers get the same load.
void FloodWorker::advance_turn(size_t packet_count) {
  turn_packet_count_ += packet_count;
  if (turn_packet_count_ < kPacketsPerTurn) return;
  writer_.flush_packets();
  turn_packet_count_ = 0;
  router_index_ = static_cast<uint32_t>((router_index_ + 1) % context_.routers.size());
}

}  // namespace syntick::lab
