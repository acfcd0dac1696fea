#include <sys/eventfd.h>

#include <thread>

#include "filter/tunnel_worker.hpp"
#include "support/random_syns.hpp"
#include "tunnel/loopback.hpp"

namespace syntick::test {
namespace {

bool is_readable(int descriptor) {
  pollfd input{descriptor, POLLIN, 0};
  return poll(&input, 1, 0) == 1;
}

class TunnelWorkerTest : public testing::Test {
 protected:
  std::vector<UdpSocket> sockets_ = UdpSocket::bind_shared(parse_endpoint("127.0.0.1:0"), 2);
  BacklogSignals backlogs_{sockets_};
};

TEST_F(TunnelWorkerTest, SignalLastsWhileAnyWorkerIsBacklogged) {
  for (const uint32_t index : {0, 0, 1}) backlogs_.set_backlogged(index, true);
  backlogs_.set_backlogged(0, false);
  EXPECT_TRUE(is_readable(backlogs_.get_descriptor()));
  EXPECT_EQ(backlogs_.find_backlogged_socket(0), &sockets_[1]);
  EXPECT_EQ(backlogs_.find_backlogged_socket(1), nullptr);
  backlogs_.set_backlogged(1, false);
  EXPECT_FALSE(is_readable(backlogs_.get_descriptor()));
}

TEST_F(TunnelWorkerTest, IdleWorkerServesABackloggedQueue) {
  const std::vector<UdpSocket> peers = UdpSocket::bind_consecutive(parse_address("127.0.0.1"), 2);
  const UdpSocket& first_workers_peer = peers[peers[0].get_local_endpoint().port % 2];
  Bytes packet = make_packet(60);
  packet[9] = IPPROTO_UDP;

  TunnelPort port(sockets_[1], {});
  Filter filter(kServices);
  SharedSchedule schedule;
  std::atomic<bool> is_stopping = false;
  const FileDescriptor stop_event(eventfd(0, EFD_CLOEXEC));
  WorkerContext context(is_stopping, stop_event.get());
  const std::jthread second_worker(
      [&] { TunnelWorker{1, port, filter, backlogs_, KeyReader(schedule)}.run(context); });

  send_datagram(first_workers_peer, sockets_[0], packet);
  wait_for_input(sockets_[0], kReceiveTimeout);
  EXPECT_TRUE(is_readable(sockets_[0].get_descriptor()));
  backlogs_.set_backlogged(0, true);
  EXPECT_EQ(receive_datagram(first_workers_peer), packet);

  is_stopping = true;
  eventfd_write(stop_event.get(), 1);
}

}  // namespace
}  // namespace syntick::test
