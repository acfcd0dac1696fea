// Receives tunnel datagrams and splits them into batches of packets.
#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>
#include <span>

#include "base/endpoint.hpp"
#include "responder/responder.hpp"
#include "responder/shedder.hpp"
#include "tunnel/framing.hpp"
#include "tunnel/udp_socket.hpp"

namespace syntick {

// Up to kMaxBatchSize packets from one peer, in arrival order. kPacketReadSize bytes are readable from the
// start of each. A packet may be malformed: check is_whole_packet() before forwarding it.
struct TunnelBatch {
  std::span<const PacketView> packets;
  Endpoint peer;
  DatagramFormat format;    // as observed in the datagrams that were split last
  uint32_t datagram_count;  // that were split for this batch; may be 0 or include later batches' packets
};

// Allocates only in its constructor. Usage:
//   if (!reader.receive_datagrams()) wait_for_input(socket, timeout);
//   while (const TunnelBatch* batch = reader.read_batch()) { ... }
class TunnelReader {
 public:
  // A receive call aims at this many bytes, so that they are still in the L2 cache when they are parsed.
  static constexpr uint32_t kTargetReceiveSize = 256 * 1024;

  // `socket` must outlive the reader.
  explicit TunnelReader(const UdpSocket& socket);

  // Call before receiving.
  void prefault_memory();

  // One nonblocking recvmmsg() of a bounded size. Returns false if nothing was queued. Invalidates the
  // packets of earlier batches.
  bool receive_datagrams() { return receive_datagrams(*socket_); }
  // The same from another socket, to which measure_queue() does not apply.
  bool receive_datagrams(const UdpSocket& socket);
  // The next batch of the last receive_datagrams(), or nullptr.
  const TunnelBatch* read_batch();

  const UdpSocket& get_socket() const { return *socket_; }
  // Of the last receive_datagrams().
  uint32_t get_message_count() const { return message_count_; }
  // True if the last receive_datagrams() emptied the socket's queue.
  bool is_drained() const { return message_count_ < requested_count_; }
  // The state of the socket's queue. Call once after each receive_datagrams() that returned true.
  QueueState measure_queue(int64_t monotonic_ns);

 private:
  static constexpr uint32_t kMaxMessages = 32;

  // One datagram, or several of one size that UDP_GRO coalesced.
  struct Message {
    iovec buffer;
    SocketAddress source;
    alignas(cmsghdr) uint8_t control[96];
    uint32_t datagram_size;
    int64_t arrival_ns;  // on the kernel's wall clock
  };

  void parse_control_messages(uint32_t index);
  void split_messages();
  void split_message(uint32_t index);

  const UdpSocket* socket_;
  std::unique_ptr<uint8_t[]> buffers_;
  std::unique_ptr<Message[]> messages_;
  std::array<mmsghdr, kMaxMessages> headers_{};
  uint32_t next_request_count_ = kMaxMessages;
  uint32_t requested_count_ = kMaxMessages;
  uint32_t message_count_ = 0;

  // read_batch() splits messages of one peer into packets_, and then returns those in parts.
  uint32_t message_index_ = 0;
  std::unique_ptr<PacketView[]> packets_;
  uint32_t packet_count_ = 0;
  uint32_t packet_index_ = 0;
  TunnelBatch batch_{};

  int64_t clock_offset_ns_ = INT64_MAX;
  uint32_t drop_count_ = 0;
};

}  // namespace syntick
