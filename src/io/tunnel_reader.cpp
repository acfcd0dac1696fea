#include "io/tunnel_reader.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "base/clock.hpp"

namespace syntick {
namespace {

constexpr uint32_t kMessageCapacity = 65536;
// Leaves room for vector loads past the end, and starts each buffer in another cache set.
constexpr uint32_t kBufferStride = kMessageCapacity + kPacketReadSize + 192;

}  // namespace

TunnelReader::TunnelReader(const UdpSocket& socket)
    : socket_(&socket),
      buffers_(std::make_unique_for_overwrite<uint8_t[]>(size_t{kMaxMessages} * kBufferStride)),
      messages_(std::make_unique<Message[]>(kMaxMessages)) {
  for (uint32_t index = 0; index < kMaxMessages; ++index) {
    Message& message = messages_[index];
    message.buffer = {&buffers_[size_t{index} * kBufferStride], kMessageCapacity};
    headers_[index].msg_hdr = {message.source.get(),
                               SocketAddress::kCapacity,
                               &message.buffer,
                               1,
                               message.control,
                               sizeof(message.control),
                               0};
  }
}

bool TunnelReader::receive_datagrams() {
  requested_count_ = next_request_count_;
  const int result = recvmmsg(socket_->get_descriptor(), headers_.data(), requested_count_, 0, nullptr);
  message_count_ = static_cast<uint32_t>(std::max(result, 0));
  message_index_ = message_offset_ = 0;
  cursor_ = {};
  if (message_count_ == 0) return false;

  uint32_t total_size = 1;
  for (uint32_t index = 0; index < message_count_; ++index) {
    parse_control_messages(index);
    total_size += headers_[index].msg_len;
  }
  next_request_count_ = std::min(kTargetReceiveSize * message_count_ / total_size, kMaxMessages);
  return true;
}

void TunnelReader::parse_control_messages(uint32_t index) {
  Message& message = messages_[index];
  msghdr& header = headers_[index].msg_hdr;
  message.datagram_size = headers_[index].msg_len;
  for (cmsghdr* entry = CMSG_FIRSTHDR(&header); entry != nullptr; entry = CMSG_NXTHDR(&header, entry)) {
    if (entry->cmsg_level == SOL_UDP && entry->cmsg_type == UDP_GRO) {
      message.datagram_size = std::max(load_raw<uint32_t>(CMSG_DATA(entry)), 1U);
    } else if (entry->cmsg_level == SOL_SOCKET && entry->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(entry), sizeof(time));
      message.arrival_ns = time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
    }
  }
  header.msg_controllen = sizeof(message.control);
}

const TunnelBatch* TunnelReader::read_batch() {
  uint32_t packet_count = 0;
  while (message_index_ < message_count_ && packet_count < kMaxBatchSize) {
    const Endpoint peer = messages_[message_index_].source.to_endpoint();
    if (packet_count == 0) {
      batch_ = {.packets = {}, .peer = peer, .format = {1, 0}, .datagram_count = 0};
    } else if (peer != batch_.peer) {
      break;
    }
    packet_count = split_message(packet_count);
  }
  batch_.packets = {packets_.data(), packet_count};
  return packet_count == 0 ? nullptr : &batch_;
}

// Appends the current message's packets to the `packet_count` in the batch, and returns the new count.
uint32_t TunnelReader::split_message(uint32_t packet_count) {
  const auto* data = static_cast<const uint8_t*>(messages_[message_index_].buffer.iov_base);
  const uint32_t size = headers_[message_index_].msg_len;
  const uint32_t datagram_size = messages_[message_index_].datagram_size;
  // Local copies, because the compiler must assume that a store to packets_ changes any member.
  DatagramCursor cursor = cursor_;
  uint32_t offset = message_offset_;
  uint32_t datagram_count = 0;
  uint32_t max_packets_per_datagram = batch_.format.packets_per_datagram;
  while (true) {
    const uint32_t first_index = packet_count;
    while (cursor.has_packet() && packet_count < kMaxBatchSize)
      packets_[packet_count++] = cursor.read_packet();
    if (packet_count - first_index > max_packets_per_datagram) [[unlikely]] {
      // Trailing garbage does not show that the peer understands bundles.
      max_packets_per_datagram = packet_count - first_index - !is_whole_packet(packets_[packet_count - 1]);
    }
    if (offset >= size || packet_count == kMaxBatchSize) break;
    cursor = DatagramCursor(data + offset, std::min(datagram_size, size - offset));
    offset += datagram_size;
    ++datagram_count;
  }
  cursor_ = cursor;
  message_offset_ = offset;
  if (offset >= size && !cursor.has_packet()) {
    ++message_index_;
    message_offset_ = 0;
  }
  batch_.datagram_count += datagram_count;
  batch_.format = {max_packets_per_datagram, std::max(batch_.format.bundle_size, datagram_size)};
  return packet_count;
}

QueueState TunnelReader::measure_queue(int64_t monotonic_ns) {
  // Arrival times are on the wall clock, which can step. Its offset from the monotonic clock is taken from
  // the packet that waited least since the queue was last empty, so a step misleads only until then.
  const int64_t offset_ns = monotonic_ns - messages_[std::max(message_count_, 1U) - 1].arrival_ns;
  if (is_drained() || offset_ns < clock_offset_ns_) clock_offset_ns_ = offset_ns;

  const UdpSocket::BufferState buffer = socket_->read_receive_buffer();
  return {.delay_ns = offset_ns - clock_offset_ns_,
          .overflow_count = buffer.drop_count - std::exchange(drop_count_, buffer.drop_count),
          .fill_ratio = static_cast<double>(buffer.used_size) / std::max(buffer.capacity, 1U),
          .is_drained = is_drained()};
}

}  // namespace syntick
