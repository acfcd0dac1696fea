// The baseline: returns each datagram from the buffer that it was received into, and parses nothing.
#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>

#include "base/endpoint.hpp"
#include "tunnel/udp_socket.hpp"

namespace syntick::bench {

class Echo {
 public:
  // Receives as many sends per call as a TunnelReader does for sends of `send_size` bytes.
  Echo(const UdpSocket& socket, uint32_t send_size);

  // One recvmmsg() and one sendmmsg(). Returns the number of datagrams.
  uint32_t echo_datagrams();

 private:
  static constexpr uint32_t kMaxMessages = 32;

  struct Message {
    iovec buffer;
    SocketAddress peer;
    alignas(cmsghdr) uint8_t control[64];
    uint8_t data[65536];
  };

  int descriptor_;
  uint32_t message_count_;
  std::unique_ptr<Message[]> messages_;
  std::array<mmsghdr, kMaxMessages> headers_{};
};

}  // namespace syntick::bench
