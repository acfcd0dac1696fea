// Counts the heap allocations of a filter worker's thread, C library included.
#include <sys/eventfd.h>

#include <thread>

#include "filter_daemon/tunnel_worker.hpp"
#include "keyring/file.hpp"
#include "keyring/watcher.hpp"
#include "support/random_syns.hpp"
#include "tunnel/loopback.hpp"

namespace {

thread_local uint64_t allocation_count = 0;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the runtimes define these names
extern "C" {
#ifdef SYNTICK_HAS_SANITIZER_ALLOCATOR
void __sanitizer_malloc_hook(const volatile void* /*pointer*/, size_t /*size*/) { ++allocation_count; }
#else
void* __libc_malloc(size_t size);
void* __libc_calloc(size_t count, size_t size);
void* __libc_realloc(void* pointer, size_t size);
void* __libc_memalign(size_t alignment, size_t size);

void* malloc(size_t size) { return ++allocation_count, __libc_malloc(size); }
void* calloc(size_t count, size_t size) { return ++allocation_count, __libc_calloc(count, size); }
void* realloc(void* pointer, size_t size) { return ++allocation_count, __libc_realloc(pointer, size); }
void* aligned_alloc(size_t alignment, size_t size) {
  return ++allocation_count, __libc_memalign(alignment, size);
}
#endif
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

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
  const uint64_t count_before = allocation_count;
  const Bytes packet = make_packet(100);
  testing::PrintToString(packet);
  EXPECT_GT(allocation_count, count_before);
}

TEST(AllocationTest, WorkerAllocatesNothingForAMillionSyns) {
  const std::string keyring_path = testing::TempDir() + "allocation-keyring-" + std::to_string(getpid());
  write_private_file(keyring_path, format_keyring(generate_keyring()), WriteMode::kReplace);
  KeyringWatcher watcher({.location = keyring_path});
  while (!watcher.is_ready()) std::this_thread::yield();

  const UdpSocket socket = open_socket();
  TunnelPort port(socket, {});
  Filter filter(kServices);
  std::atomic<bool> is_stopping = false;
  const FileDescriptor stop_event(eventfd(0, EFD_CLOEXEC));
  WorkerContext context(is_stopping, stop_event.get());
  uint64_t worker_allocation_count = 0;
  std::thread worker([&, keys = watcher.make_reader()] {
    allocation_count = 0;
    run_tunnel_worker(context, port, filter, keys);
    worker_allocation_count = allocation_count;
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
