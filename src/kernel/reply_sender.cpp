#include "kernel/reply_sender.hpp"

#include <linux/if_packet.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/system_call.hpp"

namespace syntick::kernel {

ReplySender::ReplySender(uint32_t interface_index)
    : socket_(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                "cannot create a packet socket")) {
  const int version = TPACKET_V2;
  const tpacket_req ring{kSlotSize * kSlotCount, 1, kSlotSize, kSlotCount};
  check_system_call(setsockopt(socket_.get(), SOL_PACKET, PACKET_VERSION, &version, sizeof(version)),
                    "PACKET_VERSION");
  check_system_call(setsockopt(socket_.get(), SOL_PACKET, PACKET_TX_RING, &ring, sizeof(ring)),
                    "PACKET_TX_RING");
  ring_ = static_cast<uint8_t*>(
      mmap(nullptr, ring.tp_block_size, PROT_READ | PROT_WRITE, MAP_SHARED, socket_.get(), 0));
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
  auto* slot = reinterpret_cast<tpacket2_hdr*>(ring_ + next_index_ % kSlotCount * kSlotSize);
  if (__atomic_load_n(&slot->tp_status, __ATOMIC_ACQUIRE) != TP_STATUS_AVAILABLE) return;
  ++next_index_;
  uint8_t* frame = reinterpret_cast<uint8_t*>(slot) + TPACKET_ALIGN(sizeof(tpacket2_hdr));
  std::ranges::copy(request_header, frame);
  swap_mac_addresses(frame);
  std::copy_n(reply.data, reply.size, frame + kEthernetHeaderSize);
  slot->tp_len = kEthernetHeaderSize + reply.size;
  __atomic_store_n(&slot->tp_status, TP_STATUS_SEND_REQUEST, __ATOMIC_RELEASE);
}

uint32_t ReplySender::flush() { return send(socket_.get(), nullptr, 0, MSG_DONTWAIT) < 0 ? 1 : 0; }

}  // namespace syntick::kernel
