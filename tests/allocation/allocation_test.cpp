// Counts the heap allocations of a filter worker's thread, C library included.
#include <sys/eventfd.h>

#include <thread>

#include "filter/tunnel_worker.hpp"
#include "keyring/file.hpp"
#include "keyring/watcher.hpp"
#include "support/allocation_count.hpp"
#include "support/random_syns.hpp"
#include "tunnel/loopback.hpp"

namespace syntick::test {
namespace {

constexpr uint32_t kSynCount = 1'000'000;
constexpr uint32_t kRoundSize = 250;  // fits the smallest default socket buffer

// Sends SYNs, each round with a large packet, an ACK and a malformed packet. Returns the packets received.
uint64_t exchange_packets(const Endpoint& filter) {
  SynGenerator generator(1);
  const UdpSocket socket = open_socket();
  TunnelReader reader(socket);
  TunnelWriter writer(socket, 1);
  const auto write_tcp = [&](const Segment& segment) {
    uint8_t bytes[kMaxHeadersSize];
    writer.write_packet(0, {bytes, write_segment(segment, nullptr, bytes)});
  };
  uint64_t received_count = 0;
  for (uint32_t round = 1; round <= kSynCount / kRoundSize; ++round) {
    writer.set_destination(0, filter, {round % 2 == 0 ? 1U : 24U});
    for (uint32_t index = 0; index < kRoundSize; ++index) write_tcp(generator.draw_syn(index % 8 != 0));
    write_tcp(make_completion({generator.draw_syn(true).flow.get_reverse()}));
    Bytes other_traffic = make_packet(1400);
    other_traffic[9] = IPPROTO_UDP;
    writer.write_packet(0, get_view(other_traffic));
    writer.end_datagram(0);
    writer.write_packet(0, get_view(Bytes(30, 0xff)));
    writer.flush_packets();
    while (received_count < uint64_t{round} * (kRoundSize + 2)) {
      wait_for_input(socket, kReceiveTimeout);
      if (!reader.receive_datagrams()) return received_count;
      while (const TunnelBatch* batch = reader.read_batch()) received_count += batch->packets.size();
    }
  }
  return received_count;
}

TEST(AllocationTest, CounterSeesAllocations) {
  const uint64_t count_before = get_allocation_count();
  const Bytes packet = make_packet(100);
  testing::PrintToString(packet);
  EXPECT_GT(get_allocation_count(), count_before);
}

TEST(AllocationTest, WorkerAllocatesNothingForAMillionSyns) {
  const std::string keyring_path = testing::TempDir() + "allocation-keyring-" + std::to_string(getpid());
  write_keyring_file(keyring_path, generate_keyring(), WriteMode::kReplace);
  KeyringWatcher watcher({.location = keyring_path});
  while (!watcher.is_ready()) std::this_thread::yield();

  const UdpSocket socket = open_socket();
  TunnelPort port(socket, {});
  Filter filter(kServices);
  BacklogSignals backlogs({&socket, 1});
  std::atomic<bool> is_stopping = false;
  const FileDescriptor stop_event(eventfd(0, EFD_CLOEXEC));
  WorkerContext context(is_stopping, stop_event.get());
  uint64_t worker_allocation_count = 0;
  std::thread worker([&, keys = watcher.make_reader()] {
    const uint64_t initial_count = get_allocation_count();
    TunnelWorker{0, port, filter, backlogs, keys}.run(context);
    worker_allocation_count = get_allocation_count() - initial_count;
  });

  const uint64_t received_count = exchange_packets(socket.get_local_endpoint());
  is_stopping = true;
  eventfd_write(stop_event.get(), 1);
  worker.join();
  std::filesystem::remove(keyring_path);

  EXPECT_EQ(received_count, kSynCount / kRoundSize * (kRoundSize + 2));
  EXPECT_EQ(filter.get_counters().packets[static_cast<size_t>(Outcome::kSynAnswered)].get(), kSynCount);
  EXPECT_EQ(worker_allocation_count, 0);
}

}  // namespace
}  // namespace syntick::test
