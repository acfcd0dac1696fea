#include "io/send_buffer.hpp"

#include <algorithm>

namespace syntick {

SendBuffer::SendBuffer()
    : data_(std::make_unique_for_overwrite<uint8_t[]>(kMaxUdpPayloadSize + 2 * kSmallPacketSize)) {
  set_format({});
}

void SendBuffer::set_format(DatagramFormat format) {
  packets_per_datagram_ = std::clamp(format.packets_per_datagram, 1U, kMaxUdpPayloadSize);
  initial_datagram_size_ = std::clamp(std::min(format.bundle_size, packets_per_datagram_ * kSmallPacketSize),
                                      kSmallPacketSize, kMaxUdpPayloadSize);
  set_datagram_size(initial_datagram_size_);
}

void SendBuffer::set_datagram_size(uint32_t datagram_size) {
  datagram_size_ = datagram_size;
  capacity_ = std::min(datagram_size * kMaxDatagramsPerSend, kMaxUdpPayloadSize);
}

bool SendBuffer::append_packet(PacketView packet) {
  if (packet.size > datagram_size_ && !enlarge_datagrams(packet.size)) return false;
  if (!find_space(packet.size)) return false;
  std::memcpy(data_.get() + size_, packet.data, packet.size);
  size_ += packet.size;
  std::memset(data_.get() + size_, 0, kSmallPacketSize);
  --packet_allowance_;
  return true;
}

// Moves the datagrams apart. Fails unless one more of the new size would fit after them.
bool SendBuffer::enlarge_datagrams(uint32_t datagram_size) {
  const uint32_t datagram_count = datagram_end_ / datagram_size_;
  if (datagram_count == kMaxDatagramsPerSend || (datagram_count + 1) * datagram_size > kMaxUdpPayloadSize)
    return false;
  const uint32_t growth = datagram_size - datagram_size_;
  for (uint32_t index = datagram_count; index-- > 0;) {
    uint8_t* datagram = data_.get() + size_t{index} * datagram_size;
    std::memmove(datagram, data_.get() + size_t{index} * datagram_size_, datagram_size_);
    std::memset(datagram + datagram_size_, 0, growth);
  }
  if (datagram_count != 0) size_ += (datagram_count - 1) * growth;
  datagram_end_ = datagram_count * datagram_size;
  set_datagram_size(datagram_size);
  return true;
}

std::span<uint8_t> SendBuffer::take_datagrams() {
  const std::span datagrams(data_.get(), size_);
  size_ = datagram_end_ = packet_allowance_ = 0;
  set_datagram_size(initial_datagram_size_);
  return datagrams;
}

}  // namespace syntick
