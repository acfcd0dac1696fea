#include "server/reply_sender.hpp"

#include <linux/if_packet.h>

#include <algorithm>

#include "base/system_call.hpp"

namespace syntick::kernel {

ReplySender::ReplySender(uint32_t interface_index)
    : socket_(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                "cannot create a packet socket")) {
  sockaddr_ll address{};  // protocol 0 receives nothing
  address.sll_family = AF_PACKET;
  address.sll_ifindex = static_cast<int>(interface_index);
  check_system_call(bind(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)),
                    "cannot bind the packet socket");
  const int buffer_size = 4 << 20;
  check_system_call(setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_size, sizeof(buffer_size)),
                    "cannot size the packet socket's buffer");
}

void ReplySender::add_reply(const EthernetHeader& request_header, PacketView reply) {
  uint8_t* frame = frames_[reply_count_].data();
  std::ranges::copy(request_header, frame);
  swap_mac_addresses(frame);
  std::copy_n(reply.data, reply.size, frame + kEthernetHeaderSize);
  vectors_[reply_count_] = {frame, kEthernetHeaderSize + reply.size};
  messages_[reply_count_].msg_hdr.msg_iov = &vectors_[reply_count_];
  messages_[reply_count_].msg_hdr.msg_iovlen = 1;
  ++reply_count_;
}

uint32_t ReplySender::flush() {
  uint32_t failure_count = 0;
  for (uint32_t index = 0; index < reply_count_;) {
    const int sent_count = sendmmsg(socket_.get(), &messages_[index], reply_count_ - index, 0);
    if (sent_count <= 0) ++failure_count;
    index += std::max(sent_count, 1);
  }
  reply_count_ = 0;
  return failure_count;
}

}  // namespace syntick::kernel
