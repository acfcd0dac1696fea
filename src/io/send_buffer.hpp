// The datagrams of one segmented send: packets back to back, zero-padded to one datagram size.
#pragma once

#include <cstring>
#include <memory>
#include <span>

#include "io/framing.hpp"

namespace syntick {

class SendBuffer {
 public:
  SendBuffer();

  // The buffer must be empty.
  void set_format(DatagramFormat format);

  // Takes a packet of at most kSmallPacketSize bytes, and reads that many. Returns false if it does not fit.
  bool append_small_packet(PacketView packet) {
    if (!find_space(packet.size)) return false;
    uint8_t* output = data_.get() + size_;
    // Fixed-size copies avoid a branch on the packet's size. The zeros become padding or are overwritten.
    std::memcpy(output, packet.data, kSmallPacketSize);
    std::memset(output + packet.size, 0, kSmallPacketSize);
    size_ += packet.size;
    --packet_allowance_;
    return true;
  }

  // Takes a packet of any size, enlarging the datagrams if needed. Returns false if it does not fit.
  bool append_packet(PacketView packet);

  void end_datagram() { packet_allowance_ = 0; }
  bool is_empty() const { return size_ == 0; }
  uint32_t get_datagram_size() const { return datagram_size_; }
  // Empties the buffer. The returned bytes are valid until the next append. The last datagram is not padded.
  std::span<uint8_t> take_datagrams();

 private:
  // Starts a datagram unless the current one has room for the packet.
  bool find_space(uint32_t packet_size) {
    if (packet_allowance_ != 0 && size_ + packet_size <= datagram_end_) return true;
    if (datagram_end_ + datagram_size_ > capacity_) return false;
    // The padding of single small packets is already zero.
    if (datagram_size_ > kSmallPacketSize) std::memset(data_.get() + size_, 0, datagram_end_ - size_);
    size_ = datagram_end_;
    datagram_end_ += datagram_size_;
    packet_allowance_ = packets_per_datagram_;
    return true;
  }

  void set_datagram_size(uint32_t datagram_size);
  bool enlarge_datagrams(uint32_t datagram_size);

  std::unique_ptr<uint8_t[]> data_;
  uint32_t size_ = 0;              // up to the end of the last packet
  uint32_t datagram_end_ = 0;      // of the current datagram
  uint32_t packet_allowance_ = 0;  // packets that the current datagram may still take
  uint32_t datagram_size_ = 0;
  uint32_t capacity_ = 0;
  uint32_t packets_per_datagram_ = 1;
  uint32_t initial_datagram_size_ = 0;
};

}  // namespace syntick
