// Keeps passed packets in their order of arrival while several workers serve one socket.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "tunnel/tunnel_port.hpp"

namespace syntick {

// One for each socket. Each receive call takes a ticket, and sends its passed packets in that order.
struct alignas(64) ForwardingOrder {
  std::mutex receive_mutex;
  uint32_t next_ticket = 0;
  std::atomic<uint32_t> current_ticket = 0;
};

// One for each worker. Allocates only in its constructor.
class OrderedForwarder {
 public:
  explicit OrderedForwarder(TunnelPort& port) : port_(port), deferred_packets_(kMaxDeferredCount) {}

  // If this returns true, call flush_packets() after the last batch.
  bool receive_datagrams(const UdpSocket& socket, ForwardingOrder& order);
  void write_passed_packets(const TunnelBatch& batch, const BatchResult& result);
  // Waits for the workers that received earlier from the same socket.
  void flush_packets();

 private:
  static constexpr uint32_t kMaxDeferredCount = 4 * kMaxBatchSize;

  struct DeferredPacket {
    Endpoint peer;
    PacketView packet;
  };

  void forward_packet(uint32_t destination, PacketView packet);
  void write_deferred_packets();

  TunnelPort& port_;
  ForwardingOrder* order_ = nullptr;
  uint32_t ticket_ = 0;
  // Deferring them lets this worker answer SYNs until its ticket is current.
  std::vector<DeferredPacket> deferred_packets_;
  uint32_t deferred_count_ = 0;
};

}  // namespace syntick
