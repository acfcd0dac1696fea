#include "filter/xdp_worker.hpp"

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <cstring>
#include <thread>

#include "base/system_call.hpp"

namespace syntick {
namespace {

constexpr uint32_t kBatchSize = 64;
// With the program's clock resolution of at most 10 ms, a paused worker holds SYNs for at most 80 ms.
constexpr int64_t kHeartbeatTimeoutNs = 70 * kNanosecondsPerMillisecond;
constexpr int64_t kHeartbeatIntervalNs = 15 * kNanosecondsPerMillisecond;
constexpr int64_t kTransmitRetryIntervalNs = 100'000;

void write_heartbeat(XdpHeartbeat& heartbeat, const LiveKeys& keys, int64_t deadline_ns) {
  if (heartbeat.key_sets[heartbeat.key_set_index] != keys) {
    const uint32_t next_index = heartbeat.key_set_index ^ 1;
    heartbeat.key_sets[next_index] = keys;
    std::atomic_ref(heartbeat.key_set_index).store(next_index, std::memory_order_release);
  }
  std::atomic_ref(heartbeat.deadline_ns).store(deadline_ns, std::memory_order_release);
}

void recycle_sent_frames(XdpSocket& socket) {
  std::array<uint64_t, 4 * kBatchSize> offsets;
  socket.refill_frames(socket.collect_sent_frames(offsets));
}

}  // namespace

XdpWorker::XdpWorker(Filter& filter, KeyReader key_reader)
    : filter_(filter),
      key_reader_(key_reader),
      poller_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void XdpWorker::add_queue(XdpSocket& socket, XdpHeartbeat& heartbeat) {
  epoll_event event{.events = EPOLLIN, .data = {}};
  check_system_call(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, socket.get_descriptor(), &event), "epoll_ctl");
  queues_.push_back({&socket, &heartbeat});
}

void XdpWorker::send_heartbeats() {
  // In this order, a pause between the two readings cannot extend the life of stale keys.
  const int64_t deadline_ns = get_monotonic_ns() + kHeartbeatTimeoutNs;
  const LiveKeys& keys = key_reader_.get_live_keys(get_unix_time_ms());
  for (const Queue& queue : queues_) write_heartbeat(*queue.heartbeat, keys, deadline_ns);
}

void XdpWorker::run_loop(WorkerContext& context) {
  int64_t next_heartbeat_ns = 0;
  while (context.continue_running()) {
    const int64_t now_ns = get_monotonic_ns();
    if (now_ns >= next_heartbeat_ns) {
      send_heartbeats();
      next_heartbeat_ns = now_ns + kHeartbeatIntervalNs;
    }
    uint32_t frame_count = 0;
    bool is_flushed = true;
    for (const Queue& queue : queues_) {
      frame_count += process_batch(*queue.socket, now_ns);
      is_flushed &= queue.socket->flush_frames();
      recycle_sent_frames(*queue.socket);
    }
    if (frame_count != 0) continue;
    context.wait_for_input(poller_.get(), is_flushed ? next_heartbeat_ns - now_ns : kTransmitRetryIntervalNs);
  }
  withdraw_heartbeats();
}

void XdpWorker::withdraw_heartbeats() {
  for (const Queue& queue : queues_) std::atomic_ref(queue.heartbeat->deadline_ns).store(0);
  // A running program may have read the old deadline, and still use a key or redirect a SYN.
  std::this_thread::sleep_for(std::chrono::nanoseconds(kHeartbeatIntervalNs));
  for (const Queue& queue : queues_) {
    explicit_bzero(queue.heartbeat->key_sets, sizeof(XdpHeartbeat::key_sets));
    while (process_batch(*queue.socket, get_monotonic_ns()) != 0) queue.socket->flush_frames();
  }
}

// Replies are written into the frames that carried the SYNs, so they keep their VLAN tags.
uint32_t XdpWorker::process_batch(XdpSocket& socket, int64_t monotonic_ns) {
  std::array<xdp_desc, kBatchSize> descriptors;
  const std::span<xdp_desc> frames = socket.receive_frames(descriptors);
  if (frames.empty()) return 0;

  std::array<PacketView, kBatchSize> packets;
  for (size_t index = 0; index < frames.size(); ++index) {
    const uint8_t* frame = socket.get_frame(frames[index].addr);
    const uint32_t ip_offset = find_ip_header(frame, frame + frames[index].len);
    packets[index] = {frame + ip_offset, frames[index].len - ip_offset};
  }
  // Only SYNs share this ring, so neither its delay nor its overflow can harm a completion or a session.
  const uint32_t backlog = socket.get_receive_backlog();
  filter_.update_load(monotonic_ns,
                      {.fill_ratio = static_cast<double>(backlog) / socket.get_options().receive_ring_size,
                       .is_drained = backlog == 0});
  const BatchResult& result = filter_.process_batch(std::span(packets).first(frames.size()),
                                                    key_reader_.get_live_keys(get_unix_time_ms()));

  std::array<uint64_t, kBatchSize> dropped_offsets;
  const uint32_t capacity = socket.get_transmit_capacity(frames.size());
  uint32_t dropped_count = 0;
  uint32_t sent_count = 0;
  for (uint32_t index = 0; index < frames.size(); ++index) {
    xdp_desc descriptor = frames[index];
    const Verdict verdict = get_verdict(result.outcomes[index]);
    if (verdict == Verdict::kDrop || sent_count == capacity) {
      transmit_drop_count_.add(verdict == Verdict::kDrop ? 0 : 1);
      dropped_offsets[dropped_count++] = descriptor.addr;
      continue;
    }
    uint8_t* frame = socket.get_frame(descriptor.addr);
    if (verdict == Verdict::kReply) {
      const uint32_t ip_offset = descriptor.len - packets[index].size;
      std::memcpy(frame + ip_offset, result.replies[index], kMaxReplySize);
      descriptor.len = ip_offset + result.reply_sizes[index];
    }
    swap_mac_addresses(frame);
    frames[sent_count++] = descriptor;
  }
  socket.queue_frames(frames.first(sent_count));
  socket.refill_frames(std::span(dropped_offsets).first(dropped_count));
  return frames.size();
}

}  // namespace syntick
