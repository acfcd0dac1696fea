// Sends packets through a node's tunnel socket to whichever routers they belong to.
#pragma once

#include <algorithm>
#include <vector>

#include "tunnel/tunnel_writer.hpp"

namespace syntick::lab {

class RouterWriter {
 public:
  // `socket` must outlive the writer.
  RouterWriter(const UdpSocket& socket, DatagramFormat format, uint32_t datagrams_per_send)
      : format_(format), writer_(socket, kMaxDestinations, datagrams_per_send) {}

  void write_packet(const Endpoint& router, PacketView packet) {
    writer_.write_packet(find_destination(router), packet);
  }
  bool has_queued_packets() const { return writer_.has_queued_packets(); }
  void flush_packets() { writer_.flush_packets(); }

 private:
  // More routers than this replace each other, at the cost of smaller sends.
  static constexpr uint32_t kMaxDestinations = 64;

  uint32_t find_destination(const Endpoint& router) {
    auto index = static_cast<uint32_t>(std::ranges::find(destinations_, router) - destinations_.begin());
    if (index < destinations_.size()) return index;
    if (index == kMaxDestinations) {
      index = eviction_index_++ % kMaxDestinations;
    } else {
      destinations_.emplace_back();
    }
    destinations_[index] = router;
    writer_.set_destination(index, router, format_);
    return index;
  }

  DatagramFormat format_;
  TunnelWriter writer_;
  std::vector<Endpoint> destinations_;
  uint32_t eviction_index_ = 0;
};

}  // namespace syntick::lab
