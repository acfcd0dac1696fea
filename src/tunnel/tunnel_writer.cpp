#include "tunnel/tunnel_writer.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>

#include "cookie/syn_ack.hpp"

namespace syntick {
namespace {

// UDP_MAX_SEGMENTS before Linux 6.9.
constexpr uint32_t kOldKernelDatagramsPerSend = 64;
// The largest: IPv6, with 20 bytes of options.
constexpr uint32_t kSynAckSize = sizeof(SynAck<uint32_t, false>::words);

}  // namespace

TunnelWriter::TunnelWriter(const UdpSocket& socket, uint32_t destination_count, uint32_t datagrams_per_send)
    : descriptor_(socket.get_descriptor()),
      datagrams_per_send_(std::clamp(datagrams_per_send, 1U, kMaxDatagramsPerSend)),
      destinations_(destination_count),
      messages_(kMaxMessages),
      headers_(kMaxMessages) {
  queued_indexes_.reserve(destination_count);
}

void TunnelWriter::prefault_memory() {
  for (Destination& destination : destinations_) {
    destination.small_packets.prefault_memory();
    destination.large_packets.prefault_memory();
  }
}

void TunnelWriter::set_destination(uint32_t index, const Endpoint& endpoint, DatagramFormat format) {
  Destination& destination = destinations_[index];
  add_all_messages(destination);
  send_messages();
  destination.address = SocketAddress(endpoint);
  destination.small_packets.set_format(format);
  destination.large_packets.set_format(format);
}

TunnelWriter::Destination& TunnelWriter::queue_destination(uint32_t index) {
  Destination& destination = destinations_[index];
  if (!destination.is_queued) {
    destination.is_queued = true;
    queued_indexes_.push_back(index);
  }
  return destination;
}

void TunnelWriter::write_replies(uint32_t index, const BatchResult& result,
                                 std::span<const uint16_t> packet_indexes) {
  const auto end = static_cast<uint32_t>(packet_indexes.size());
  if (end == 0) return;
  uint32_t first = 0;
  Destination& destination = queue_destination(index);
  const auto get_reply = [&](uint32_t position) { return result.get_reply(packet_indexes[position]); };
  while ((first = destination.small_packets.append_small_packets<kSynAckSize>(first, end, get_reply)) !=
         end) {
    add_messages(destination.small_packets, destination.address);
    send_messages();
  }
}

void TunnelWriter::forward_packets(uint32_t index, std::span<const PacketView> packets) {
  Destination& destination = destinations_[index];
  const auto is_small = [&](PacketView packet) {
    return packet.size <= kSmallPacketSize && !destination.may_follow_large_packet(packet);
  };
  while (!packets.empty()) {
    const auto run_size =
        static_cast<uint32_t>(std::ranges::find_if_not(packets, is_small) - packets.begin());
    packets = packets.subspan(queue_destination(index).small_packets.append_small_packets<kSmallPacketSize>(
        0, run_size, [=](uint32_t position) { return packets[position]; }));
    if (packets.empty()) return;
    write_packet(index, packets.front());
    packets = packets.subspan(1);
  }
}

void TunnelWriter::write_packet(uint32_t index, PacketView packet) {
  Destination& destination = queue_destination(index);
  if (packet.size > destination.small_packets.get_datagram_size() ||
      destination.may_follow_large_packet(packet)) {
    if (!destination.large_packets.append_packet(packet)) {
      add_all_messages(destination);
      send_messages();
      error_count_ += !destination.large_packets.append_packet(packet);
    }
    const uint32_t hash = hash_addresses(packet);
    destination.large_packet_hashes[hash / 64] |= uint64_t{1} << hash % 64;
  } else if (!destination.small_packets.append_packet(packet)) {
    add_messages(destination.small_packets, destination.address);
    send_messages();
    destination.small_packets.append_packet(packet);
  }
}

void TunnelWriter::end_datagram(uint32_t index) {
  destinations_[index].small_packets.end_datagram();
  destinations_[index].large_packets.end_datagram();
}

void TunnelWriter::flush_packets(uint32_t group_index, uint32_t group_count) {
  std::erase_if(queued_indexes_, [&](uint32_t index) {
    if (index % group_count != group_index) return false;
    add_all_messages(destinations_[index]);
    destinations_[index].is_queued = false;
    return true;
  });
  send_messages();
}

void TunnelWriter::add_all_messages(Destination& destination) {
  const bool has_large_packets = !destination.large_packets.is_empty();
  if (has_large_packets) destination.small_packets.absorb_if_cheap(destination.large_packets);
  add_messages(destination.small_packets, destination.address);
  if (!has_large_packets) return;
  add_messages(destination.large_packets, destination.address);
  destination.large_packet_hashes = {};
}

// Empties `buffer`, which must not be appended to before send_messages().
void TunnelWriter::add_messages(SendBuffer& buffer, SocketAddress& address) {
  const uint32_t datagram_size = buffer.get_datagram_size();
  for (std::span<uint8_t> remaining = buffer.take_datagrams(); !remaining.empty();) {
    if (message_count_ == kMaxMessages) send_messages();
    const auto size = std::min(static_cast<uint32_t>(remaining.size()), datagrams_per_send_ * datagram_size);
    Message& message = messages_[message_count_];
    message.data = {remaining.data(), size};
    message.datagram_size = datagram_size;
    message.datagram_count = (size + datagram_size - 1) / datagram_size;
    msghdr& header = headers_[message_count_++].msg_hdr;
    header = {address.get(), address.get_size(), &message.data, 1, nullptr, 0, 0};
    if (message.datagram_count > 1) {
      header.msg_control = message.control;
      header.msg_controllen = sizeof(message.control);
      cmsghdr* entry = CMSG_FIRSTHDR(&header);
      entry->cmsg_len = CMSG_LEN(sizeof(uint16_t));
      entry->cmsg_level = SOL_UDP;
      entry->cmsg_type = UDP_SEGMENT;
      store_raw(CMSG_DATA(entry), static_cast<uint16_t>(datagram_size));
    }
    remaining = remaining.subspan(size);
  }
}

void TunnelWriter::send_messages() {
  for (uint32_t index = 0; index < message_count_;) {
    int sent_count = sendmmsg(descriptor_, &headers_[index], message_count_ - index, 0);
    if (sent_count <= 0) recover_from_error(index++, errno);
    for (; sent_count > 0; --sent_count) {
      datagram_count_ += messages_[index++].datagram_count;
      ++send_count_;
    }
  }
  message_count_ = 0;
}

// The kernel refuses to segment datagrams that exceed the path's MTU, on devices without checksum offload,
// and beyond its segment limit. It accepts the same datagrams one by one.
void TunnelWriter::recover_from_error(uint32_t message_index, int error) {
  const Message& message = messages_[message_index];
  if (message.datagram_count == 1 || (error != EINVAL && error != EMSGSIZE && error != EIO)) {
    error_count_ += message.datagram_count;
    return;
  }
  if (error == EINVAL && message.datagram_count > kOldKernelDatagramsPerSend)
    datagrams_per_send_ = std::min(datagrams_per_send_, kOldKernelDatagramsPerSend);
  const msghdr& header = headers_[message_index].msg_hdr;
  for (size_t offset = 0; offset < message.data.iov_len; offset += message.datagram_size) {
    const bool is_sent = sendto(descriptor_, static_cast<uint8_t*>(message.data.iov_base) + offset,
                                std::min<size_t>(message.datagram_size, message.data.iov_len - offset), 0,
                                static_cast<sockaddr*>(header.msg_name), header.msg_namelen) >= 0;
    datagram_count_ += is_sent;
    send_count_ += is_sent;
    error_count_ += !is_sent;
  }
}

}  // namespace syntick
