// The datagrams of one segmented send: packets back to back, zero-padded to one datagram size.
#pragma once

#include <cstring>
#include <memory>
#include <span>

#include "tunnel/framing.hpp"

namespace syntick {

class SendBuffer {
 public:
  SendBuffer();

  // These two need an empty buffer.
  void set_format(DatagramFormat format);
  void prefault_memory() { std::memset(data_.get(), 0, kCapacity); }

  // Takes a packet of any size, enlarging the datagrams if needed. Returns false if it does not fit.
  bool append_packet(PacketView packet);

  // Appends get_packet(index) for each index from `first` until `end` or until the buffer is full, and
  // returns the index at which it stopped. Each packet has at most kReadSize bytes, and that many are read:
  // a copy of a fixed size needs no branch.
  template <uint32_t kReadSize, class PacketSource>
  SYNTICK_INLINE uint32_t append_small_packets(uint32_t first, uint32_t end, const PacketSource& get_packet) {
    static_assert(kReadSize <= kSmallPacketSize);
    Cursor cursor = cursor_;  // in registers; a member would be reloaded after every copy
    uint32_t index = first;
    for (; index < end; ++index) {
      const PacketView packet = get_packet(index);
      if (!find_space(cursor, packet.size)) break;
      std::memcpy(cursor.output, packet.data, kReadSize);
      cursor.output += packet.size;
      --cursor.packet_allowance;
    }
    cursor_ = cursor;
    return index;
  }

  // Moves the datagrams of `other`, which are no smaller, to the end of this buffer, if padding all to one
  // size costs less than a second send.
  void absorb_if_cheap(SendBuffer& other);

  void end_datagram() { cursor_.packet_allowance = 0; }
  bool is_empty() const { return cursor_.output == data_.get(); }
  uint32_t get_datagram_size() const { return datagram_size_; }
  // Empties the buffer. The returned bytes are valid until the next append. The last datagram is not padded.
  std::span<uint8_t> take_datagrams();

 private:
  // With room for the fixed-size copies past the last datagram.
  static constexpr size_t kCapacity = kMaxUdpPayloadSize + 2 * kSmallPacketSize;

  struct Cursor {
    uint8_t* output;            // the end of the last packet
    uint8_t* datagram_end;      // of the current datagram
    uint32_t packet_allowance;  // packets that the current datagram may still take
  };

  // Pads the current datagram and starts another, unless the current one has room for the packet.
  SYNTICK_INLINE bool find_space(Cursor& cursor, uint32_t packet_size) const {
    if (cursor.packet_allowance != 0 && cursor.output + packet_size <= cursor.datagram_end) return true;
    if (cursor.datagram_end == limit_) return false;
    // One step pads any datagram with one small TCP packet. The excess is overwritten by the next datagram.
    constexpr uint32_t kStep = 64;
    for (; cursor.output < cursor.datagram_end; cursor.output += kStep) std::memset(cursor.output, 0, kStep);
    cursor = {cursor.datagram_end, cursor.datagram_end + datagram_size_, packets_per_datagram_};
    return true;
  }

  size_t count_datagrams() const {
    return static_cast<size_t>(cursor_.datagram_end - data_.get()) / datagram_size_;
  }
  void set_datagram_size(uint32_t datagram_size);
  bool enlarge_datagrams(uint32_t datagram_size);

  std::unique_ptr<uint8_t[]> data_;
  Cursor cursor_;
  uint8_t* limit_ = nullptr;  // the end of the last datagram that a send can hold
  uint32_t datagram_size_ = 0;
  uint32_t packets_per_datagram_ = 1;
  uint32_t initial_datagram_size_ = 0;
};

}  // namespace syntick
