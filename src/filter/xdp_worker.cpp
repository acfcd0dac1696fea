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

}  // namespace

void withdraw_heartbeats(std::span<XdpHeartbeat* const> heartbeats) {
  if (heartbeats.empty()) return;
  for (XdpHeartbeat* heartbeat : heartbeats) std::atomic_ref(heartbeat->deadline_ns).store(0);
  // A running program may have read the old deadline, and still use a key or redirect a SYN.
  std::this_thread::sleep_for(std::chrono::nanoseconds(kHeartbeatIntervalNs));
  for (XdpHeartbeat* heartbeat : heartbeats) explicit_bzero(heartbeat->key_sets, sizeof(heartbeat->key_sets));
}

XdpWorker::XdpWorker(Filter& filter, KeyReader key_reader)
    : filter_(filter),
      key_reader_(key_reader),
      poller_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void XdpWorker::set_queues(std::vector<Queue> queues) {
  is_update_pending_ = true;
  const std::lock_guard lock(mutex_);
  is_update_pending_ = false;
  is_update_pending_.notify_one();
  if (is_stopped_) return;

  const auto control_poller = [this](int operation) {
    epoll_event event{.events = EPOLLIN, .data = {}};
    for (const Queue& queue : queues_) {
      if (queue.socket == nullptr) continue;
      check_system_call(epoll_ctl(poller_.get(), operation, queue.socket->get_descriptor(), &event),
                        "epoll_ctl");
    }
  };
  control_poller(EPOLL_CTL_DEL);
  queues_ = std::move(queues);
  control_poller(EPOLL_CTL_ADD);
  send_heartbeats();
}

void XdpWorker::run_loop(WorkerContext& context) {
  while (context.continue_running()) {
    is_update_pending_.wait(true);
    if (const int64_t timeout_ns = poll_queues(); timeout_ns > 0)
      context.wait_for_input(poller_.get(), timeout_ns);
  }
  release_queues();
}

void XdpWorker::send_heartbeats() {
  // In this order, a pause between the two readings cannot extend the life of stale keys.
  const int64_t now_ns = get_monotonic_ns();
  const LiveKeys& keys = key_reader_.get_live_keys(get_unix_time_ms());
  for (const Queue& queue : queues_) write_heartbeat(*queue.heartbeat, keys, now_ns + kHeartbeatTimeoutNs);
  if (keys.count != 0) has_written_keys_ = true;
  next_heartbeat_ns_ = now_ns + kHeartbeatIntervalNs;
}

int64_t XdpWorker::poll_queues() {
  const std::lock_guard lock(mutex_);
  const int64_t now_ns = get_monotonic_ns();
  if (now_ns >= next_heartbeat_ns_) send_heartbeats();
  uint32_t frame_count = 0;
  bool is_flushed = true;
  for (const Queue& queue : queues_) {
    if (queue.socket == nullptr) continue;
    frame_count += process_batch(queue, now_ns);
    is_flushed &= queue.reply_socket->flush_replies();
  }
  if (frame_count != 0) return 0;
  return is_flushed ? next_heartbeat_ns_ - now_ns : kTransmitRetryIntervalNs;
}

void XdpWorker::release_queues() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  std::vector<XdpHeartbeat*> heartbeats;
  for (const Queue& queue : queues_) heartbeats.push_back(queue.heartbeat);
  withdraw_heartbeats(heartbeats);
  for (const Queue& queue : queues_) {
    while (queue.socket != nullptr && process_batch(queue, get_monotonic_ns()) != 0)
      queue.reply_socket->flush_replies();
  }
}

uint32_t XdpWorker::process_batch(const Queue& queue, int64_t monotonic_ns) {
  QueueSocket& socket = *queue.socket;
  std::array<xdp_desc, kBatchSize> descriptors;
  const std::span<xdp_desc> frames = socket.receive_frames(descriptors);
  if (frames.empty()) return 0;

  std::array<PacketView, kBatchSize> packets;
  std::array<uint64_t, kBatchSize> received_offsets;
  for (size_t index = 0; index < frames.size(); ++index) {
    const uint8_t* frame = socket.get_frame(frames[index].addr);
    const uint32_t ip_offset = find_ip_header(frame, frame + frames[index].len);
    packets[index] = {frame + ip_offset, frames[index].len - ip_offset};
    received_offsets[index] = frames[index].addr;
  }
  // Only SYNs share this ring, so neither its delay nor its overflow can harm a completion or a session.
  const uint32_t backlog = socket.get_receive_backlog();
  filter_.update_load(monotonic_ns,
                      {.fill_ratio = static_cast<double>(backlog) / socket.get_options().receive_ring_size,
                       .is_drained = backlog == 0});
  const BatchResult& result = filter_.process_batch(std::span(packets).first(frames.size()),
                                                    key_reader_.get_live_keys(get_unix_time_ms()));

  uint32_t sent_count = 0;
  for (uint32_t index = 0; index < frames.size(); ++index) {
    const Verdict verdict = get_verdict(result.outcomes[index]);
    if (verdict == Verdict::kDrop) continue;
    reply_count_.add();
    const std::optional<uint64_t> offset = queue.reply_socket->allocate_reply_frame();
    if (!offset) {
      transmit_drop_count_.add();
      continue;
    }
    // A reply keeps the SYN's link header, and so its VLAN tags.
    const uint32_t ip_offset = frames[index].len - packets[index].size;
    const PacketView packet = verdict == Verdict::kReply
                                  ? PacketView{result.replies[index], result.reply_sizes[index]}
                                  : packets[index];
    uint8_t* frame = queue.reply_socket->get_frame(*offset);
    std::memcpy(frame, socket.get_frame(frames[index].addr), kMaxLinkHeaderSize);
    std::memcpy(frame + ip_offset, packet.data, packet.size);
    swap_mac_addresses(frame);
    frames[sent_count++] = {.addr = *offset, .len = ip_offset + packet.size, .options = 0};
  }
  queue.reply_socket->queue_frames(frames.first(sent_count));
  socket.refill_frames(std::span(received_offsets).first(frames.size()));
  return frames.size();
}

}  // namespace syntick
