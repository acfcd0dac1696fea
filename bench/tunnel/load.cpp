#include "tunnel/load.hpp"

#include <netinet/udp.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/clock.hpp"
#include "base/system_call.hpp"
#include "common/comparison.hpp"
#include "tunnel/send_buffer.hpp"
#include "tunnel/tunnel_reader.hpp"

namespace syntick::bench {
namespace {

// The receiver checks one reply per batch. Checking all of them would make it slower than the target.
struct Replies {
  uint64_t count = 0;
  uint64_t wrong_count = 0;
};

uint32_t select_cpu(uint32_t distance) {
  const std::vector<uint32_t> cpus = get_allowed_cpus();
  if (cpus.size() == 1) return cpus[0];
  const auto own_index = static_cast<size_t>(std::ranges::find(cpus, sched_getcpu()) - cpus.begin());
  return cpus[(own_index + 1 + (distance - 1) % (cpus.size() - 1)) % cpus.size()];
}

// Keeps enough queued that the target never waits, and too little for it to shed.
void send_load(const std::stop_token& stop, const UdpSocket& socket, const Target& target,
               const PackedSends& sends, const std::atomic<uint64_t>& served_datagram_count) {
  constexpr uint64_t kMaxQueuedSize = 1 << 20;
  constexpr uint64_t kOverheadPerSend = 8192;
  const uint64_t queued_size =
      std::min<uint64_t>(target.socket.read_receive_buffer().capacity / 4, kMaxQueuedSize);
  const uint64_t window = std::max<uint64_t>(queued_size / (sends.payloads[0].size() + kOverheadPerSend), 1) *
                          sends.datagrams_per_send;
  const SocketAddress destination(target.socket.get_local_endpoint());
  for (uint64_t send_count = 0; !stop.stop_requested();) {
    if (send_count * sends.datagrams_per_send >=
        served_datagram_count.load(std::memory_order_relaxed) + window) {
      std::this_thread::yield();
      continue;
    }
    const std::vector<uint8_t>& payload = sends.payloads[send_count % sends.payloads.size()];
    send_count += sendto(socket.get_descriptor(), payload.data(), payload.size(), 0, destination.get(),
                         destination.get_size()) > 0;
  }
}

// Polls without sleeping, so that the target does not pay for wakeups.
Replies receive_replies(const std::stop_token& stop, const UdpSocket& socket, const Target& target) {
  TunnelReader reader(socket);
  Replies replies;
  for (uint64_t batch_count = 0;;) {
    const bool is_stopping = stop.stop_requested();
    if (!reader.receive_datagrams()) {
      if (is_stopping) return replies;
      std::this_thread::yield();
    }
    while (const TunnelBatch* batch = reader.read_batch()) {
      replies.count += batch->packets.size();
      replies.wrong_count += !target.is_correct_reply(batch->packets[batch_count++ % batch->packets.size()]);
    }
  }
}

}  // namespace

PackedSends::PackedSends(const Workload& workload, DatagramFormat format, uint32_t send_datagram_count)
    : datagrams_per_send(send_datagram_count) {
  SendBuffer buffer;
  buffer.set_format(format);
  datagram_size = buffer.get_datagram_size();
  const size_t send_size = size_t{datagram_size} * datagrams_per_send;
  for (const PacketView packet : workload.packets) {
    if (buffer.append_packet(packet)) continue;
    for (auto bytes = buffer.take_datagrams(); bytes.size() > send_size - datagram_size;) {
      const auto payload = bytes.first(std::min(send_size, bytes.size()));
      payloads.emplace_back(payload.begin(), payload.end());
      bytes = bytes.subspan(payload.size());
    }
  }
}

double measure_rate(const Target& target, const PackedSends& sends, std::chrono::milliseconds duration) {
  const UdpSocket socket({target.socket.get_local_endpoint().address, 0});
  const auto datagram_size = static_cast<int>(sends.datagrams_per_send > 1 ? sends.datagram_size : 0);
  check_system_call(setsockopt(socket.get_descriptor(), SOL_UDP, UDP_SEGMENT, &datagram_size, sizeof(int)),
                    "cannot set UDP_SEGMENT to {}", datagram_size);
  alignas(64) std::atomic<uint64_t> served_datagram_count = 0;
  Replies replies;
  std::jthread receiver([&, cpu = select_cpu(4)](const std::stop_token& stop) {
    pin_thread(cpu);
    replies = receive_replies(stop, socket, target);
  });
  std::jthread sender([&, cpu = select_cpu(2)](const std::stop_token& stop) {
    pin_thread(cpu);
    send_load(stop, socket, target, sends, served_datagram_count);
  });

  const int64_t start_cpu_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  const auto deadline = std::chrono::steady_clock::now() + duration;
  for (uint64_t total = 0; std::chrono::steady_clock::now() < deadline;) {
    const uint32_t datagram_count = target.serve_datagrams();
    served_datagram_count.store(total += datagram_count, std::memory_order_relaxed);
    if (datagram_count == 0) wait_for_input(target.socket, duration);
  }
  const int64_t cpu_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_cpu_ns;

  sender = {};
  receiver = {};
  if (replies.count == 0 || replies.wrong_count != 0)
    throw std::runtime_error(
        fmt::format("{} replies arrived and {} were wrong", replies.count, replies.wrong_count));
  return static_cast<double>(replies.count) * kNanosecondsPerSecond / static_cast<double>(cpu_ns);
}

}  // namespace syntick::bench
