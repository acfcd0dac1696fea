#include "tunnel/tunnel_reader.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "base/clock.hpp"

namespace syntick {
namespace {

constexpr uint32_t kMessageCapacity = 65536;
// Leaves room for vector loads past the end, and starts each buffer in another cache set.
constexpr uint32_t kBufferStride = kMessageCapacity + kPacketReadSize + 192;
// A message adds at most one packet for each byte, if its datagrams are that small.
constexpr uint32_t kPacketCapacity = kMaxBatchSize + kMessageCapacity;

}  // namespace

TunnelReader::TunnelReader(const UdpSocket& socket)
    : socket_(&socket),
      buffers_(std::make_unique_for_overwrite<uint8_t[]>(size_t{kMaxMessages} * kBufferStride)),
      messages_(std::make_unique<Message[]>(kMaxMessages)),
      packets_(std::make_unique_for_overwrite<PacketView[]>(kPacketCapacity)) {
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

void TunnelReader::prefault_memory() {
  std::fill_n(buffers_.get(), size_t{kMaxMessages} * kBufferStride, 0);
  std::fill_n(packets_.get(), kPacketCapacity, PacketView{});
}

bool TunnelReader::receive_datagrams(const UdpSocket& socket) {
  requested_count_ = next_request_count_;
  const int result = recvmmsg(socket.get_descriptor(), headers_.data(), requested_count_, 0, nullptr);
  message_count_ = static_cast<uint32_t>(std::max(result, 0));
  message_index_ = packet_index_ = packet_count_ = 0;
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
  message.datagram_size = std::max(headers_[index].msg_len, 1U);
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
  batch_.datagram_count = 0;
  if (packet_count_ - packet_index_ < kMaxBatchSize) split_messages();
  batch_.packets = {&packets_[packet_index_], std::min(packet_count_ - packet_index_, kMaxBatchSize)};
  packet_index_ += static_cast<uint32_t>(batch_.packets.size());
  return batch_.packets.empty() ? nullptr : &batch_;
}

// Adds packets to the remaining ones until they fill a batch or the peer changes.
void TunnelReader::split_messages() {
  packet_count_ -= packet_index_;
  std::memmove(packets_.get(), &packets_[std::exchange(packet_index_, 0)],
               packet_count_ * sizeof(PacketView));
  for (; message_index_ < message_count_ && packet_count_ < kMaxBatchSize; ++message_index_) {
    const Endpoint peer = messages_[message_index_].source.to_endpoint();
    if (packet_count_ == 0) {
      batch_ = {.packets = {}, .peer = peer, .format = {1, 0}, .datagram_count = 0};
    } else if (peer != batch_.peer) {
      return;
    }
    split_message(message_index_);
  }
}

void TunnelReader::split_message(uint32_t index) {
  const auto* datagram = static_cast<const uint8_t*>(messages_[index].buffer.iov_base);
  const uint8_t* const end = datagram + headers_[index].msg_len;
  const uint32_t datagram_size = messages_[index].datagram_size;
  batch_.datagram_count += (headers_[index].msg_len + datagram_size - 1) / datagram_size;
  PacketView* output = split_single_packets(datagram, end, datagram_size, &packets_[packet_count_]);
  ptrdiff_t packets_per_datagram = batch_.format.packets_per_datagram;
  while (datagram != end) {
    const uint8_t* datagram_end = datagram + std::min<ptrdiff_t>(datagram_size, end - datagram);
    const PacketView* first = std::exchange(output, split_datagram(datagram, datagram_end, output));
    // Trailing garbage does not show that the peer understands bundles.
    if (output - first > packets_per_datagram) [[unlikely]]
      packets_per_datagram = output - first - (is_whole_packet(output[-1]) ? 0 : 1);
    datagram = datagram_end;
  }
  packet_count_ = static_cast<uint32_t>(output - packets_.get());
  batch_.format = {static_cast<uint32_t>(packets_per_datagram),
                   std::max(batch_.format.bundle_size, datagram_size)};
}

QueueState TunnelReader::measure_queue(int64_t monotonic_ns) {
  // Arrival times are on the wall clock, which can step. Its offset from the monotonic clock is taken from
  // the packet that waited least since the queue was last empty, so a step misleads only until then.
  const int64_t offset_ns = monotonic_ns - messages_[std::max(message_count_, 1U) - 1].arrival_ns;
  if (is_drained() || offset_ns < clock_offset_ns_) clock_offset_ns_ = offset_ns;

  const UdpSocket::BufferState buffer = socket_->read_receive_buffer();
  return {.delay_ns = offset_ns - clock_offset_ns_,
          .overflow_count = buffer.drop_count - std::exchange(drop_count_, buffer.drop_count),
          .fill_share = buffer.get_fill_share(),
          .is_drained = is_drained(),
          .is_small = buffer.used_size < kTargetReceiveSize};
}

}  // namespace syntick
