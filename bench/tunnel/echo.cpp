#include "tunnel/echo.hpp"

#include <netinet/udp.h>

#include <algorithm>

#include "tunnel/tunnel_reader.hpp"

namespace syntick::bench {

Echo::Echo(const UdpSocket& socket, uint32_t send_size)
    : descriptor_(socket.get_descriptor()),
      message_count_(std::min(TunnelReader::kTargetReceiveSize / send_size, kMaxMessages)),
      messages_(std::make_unique<Message[]>(kMaxMessages)) {
  // Only the filter needs timestamps, so the baseline does not pay for them.
  const int is_enabled = 0;
  setsockopt(descriptor_, SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
}

uint32_t Echo::echo_datagrams() {
  for (uint32_t index = 0; index < message_count_; ++index) {
    Message& message = messages_[index];
    message.buffer = {message.data, sizeof(message.data)};
    headers_[index].msg_hdr = {message.peer.get(),
                               SocketAddress::kCapacity,
                               &message.buffer,
                               1,
                               message.control,
                               sizeof(message.control),
                               0};
  }
  const int received_count = recvmmsg(descriptor_, headers_.data(), message_count_, 0, nullptr);
  if (received_count <= 0) return 0;

  uint32_t datagram_count = 0;
  for (mmsghdr& header : std::span(headers_).first(static_cast<size_t>(received_count))) {
    header.msg_hdr.msg_iov->iov_len = header.msg_len;
    uint32_t datagram_size = header.msg_len;
    if (cmsghdr* entry = CMSG_FIRSTHDR(&header.msg_hdr)) {
      datagram_size = load_raw<uint32_t>(CMSG_DATA(entry));
      entry->cmsg_type = UDP_SEGMENT;
      entry->cmsg_len = CMSG_LEN(sizeof(uint16_t));
    }
    datagram_count += (header.msg_len + datagram_size - 1) / datagram_size;
  }
  sendmmsg(descriptor_, headers_.data(), static_cast<uint32_t>(received_count), 0);
  return datagram_count;
}

}  // namespace syntick::bench
