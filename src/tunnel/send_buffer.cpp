#include "tunnel/send_buffer.hpp"

#include <algorithm>

namespace syntick {

SendBuffer::SendBuffer()
    : data_(std::make_unique_for_overwrite<uint8_t[]>(kCapacity)), cursor_{data_.get(), data_.get(), 0} {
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
  limit_ = &data_[size_t{datagram_size} * std::min(kMaxUdpPayloadSize / datagram_size, kMaxDatagramsPerSend)];
}

bool SendBuffer::append_packet(PacketView packet) {
  if (packet.size > datagram_size_ && !enlarge_datagrams(packet.size)) return false;
  if (!find_space(cursor_, packet.size)) return false;
  cursor_.output = std::copy_n(packet.data, packet.size, cursor_.output);
  --cursor_.packet_allowance;
  return true;
}

void SendBuffer::absorb_if_cheap(SendBuffer& other) {
  constexpr size_t kBytesPerSendCost = 8192;
  const uint32_t datagram_size = other.datagram_size_;
  const size_t total_count = count_datagrams() + other.count_datagrams();
  if (is_empty() || count_datagrams() * (datagram_size - datagram_size_) > kBytesPerSendCost ||
      total_count > kMaxDatagramsPerSend || total_count * datagram_size > kMaxUdpPayloadSize) {
    return;
  }
  enlarge_datagrams(datagram_size);
  std::fill(cursor_.output, cursor_.datagram_end, 0);
  uint8_t* output = std::ranges::copy(other.take_datagrams(), cursor_.datagram_end).out;
  cursor_ = {output, &data_[total_count * datagram_size], 0};
}

// Moves the datagrams apart. Fails unless one more of the new size would fit after them.
bool SendBuffer::enlarge_datagrams(uint32_t datagram_size) {
  const size_t datagram_count = count_datagrams();
  if (datagram_count == kMaxDatagramsPerSend || (datagram_count + 1) * datagram_size > kMaxUdpPayloadSize)
    return false;
  const size_t growth = datagram_size - datagram_size_;
  for (size_t index = datagram_count; index-- > 0;) {
    uint8_t* datagram = &data_[index * datagram_size];
    std::memmove(datagram, &data_[index * datagram_size_], datagram_size_);
    std::memset(datagram + datagram_size_, 0, growth);
  }
  if (datagram_count != 0) cursor_.output += (datagram_count - 1) * growth;
  cursor_.datagram_end += datagram_count * growth;
  set_datagram_size(datagram_size);
  return true;
}

std::span<uint8_t> SendBuffer::take_datagrams() {
  const std::span datagrams(data_.get(), cursor_.output);
  cursor_ = {data_.get(), data_.get(), 0};
  set_datagram_size(initial_datagram_size_);
  return datagrams;
}

}  // namespace syntick
