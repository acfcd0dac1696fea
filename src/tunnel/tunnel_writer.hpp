// Packs packets into tunnel datagrams and sends them with UDP_SEGMENT and sendmmsg().
#pragma once

#include <sys/socket.h>

#include <array>
#include <vector>

#include "base/endpoint.hpp"
#include "responder/responder.hpp"
#include "tunnel/send_buffer.hpp"
#include "tunnel/udp_socket.hpp"

namespace syntick {

// Queues packets for a fixed number of destinations, and sends a queue when it is full or flushed. Packets
// between the same two IP addresses keep their order. Allocates only in its constructor and never blocks.
class TunnelWriter {
 public:
  // `socket` must outlive the writer. With `datagrams_per_send` 1, UDP_SEGMENT is not used.
  TunnelWriter(const UdpSocket& socket, uint32_t destination_count,
               uint32_t datagrams_per_send = kMaxDatagramsPerSend);

  // Call before writing.
  void prefault_memory();

  // First sends what is queued for the old destination at `index`.
  void set_destination(uint32_t index, const Endpoint& endpoint, DatagramFormat format = {});

  // Copies `packet`. If it is not is_whole_packet(), call end_datagram() next.
  void write_packet(uint32_t index, PacketView packet);

  // A faster write_packet() for a packet from whose start kSmallPacketSize bytes are readable, such as one
  // from a TunnelReader or a BatchResult.
  SYNTICK_INLINE void forward_packet(uint32_t index, PacketView packet) {
    Destination& destination = destinations_[index];
    if (packet.size > kSmallPacketSize || destination.may_follow_large_packet(packet) ||
        !destination.is_queued ||
        destination.small_packets.append_small_packets<kSmallPacketSize>(
            0, 1, [=](uint32_t) { return packet; }) == 0) [[unlikely]] {
      write_packet(index, packet);
    }
  }

  // A faster forward_packet() for several packets.
  void forward_packets(uint32_t index, std::span<const PacketView> packets);

  // Copies the replies of `packet_indexes`, which must all be answered SYNs. They may overtake queued
  // packets, since a SYN-ACK is the first packet of its connection.
  void write_replies(uint32_t index, const BatchResult& result, std::span<const uint16_t> packet_indexes);

  // Makes the next packet for this destination start a new datagram.
  void end_datagram(uint32_t index);
  // Of the destinations whose index is `group_index` modulo `group_count`.
  void flush_packets(uint32_t group_index = 0, uint32_t group_count = 1);

  bool has_queued_packets() const { return !queued_indexes_.empty(); }
  bool has_queued_packets(uint32_t index) const { return destinations_[index].is_queued; }
  // Datagrams that the kernel accepted, in how many sends, and datagrams that it refused.
  uint64_t get_datagram_count() const { return datagram_count_; }
  uint64_t get_send_count() const { return send_count_; }
  uint64_t get_error_count() const { return error_count_; }

 private:
  // The datagrams of one segmented send are padded to one size, so large packets are queued apart and sent
  // after the small ones. A small packet that might share a flow with a queued large one joins that queue.
  struct Destination {
    SendBuffer small_packets;
    bool is_queued = false;  // in queued_indexes_
    SendBuffer large_packets;
    std::array<uint64_t, 64> large_packet_hashes{};  // a bitmap of hash_addresses()
    SocketAddress address;

    bool may_follow_large_packet(PacketView packet) const {
      if (large_packets.is_empty()) return false;
      const uint32_t hash = hash_addresses(packet);
      return (large_packet_hashes[hash / 64] >> hash % 64 & 1) != 0;
    }
  };

  struct Message {
    iovec data;
    alignas(cmsghdr) uint8_t control[CMSG_SPACE(sizeof(uint16_t))];
    uint32_t datagram_size;
    uint32_t datagram_count;
  };
  static constexpr uint32_t kMaxMessages = 128;

  // Returns 12 bits.
  static uint32_t hash_addresses(PacketView packet) {
    if (packet.size < kIpv4HeaderSize) return 0;
    const bool is_ipv6 = packet.data[0] >> 4 == 6 && packet.size >= kIpv6HeaderSize;
    const uint32_t source = load_raw<uint32_t>(packet.data + (is_ipv6 ? 20 : 12));
    const uint32_t destination = load_raw<uint32_t>(packet.data + (is_ipv6 ? 36 : 16));
    return (source ^ destination) * 0x9e3779b1U >> 20;
  }

  Destination& queue_destination(uint32_t index);
  void add_all_messages(Destination& destination);
  void add_messages(SendBuffer& buffer, SocketAddress& address);
  void send_messages();
  void recover_from_error(uint32_t message_index, int error);

  int descriptor_;
  uint32_t datagrams_per_send_;  // lowered if the kernel refuses this many
  std::vector<Destination> destinations_;
  std::vector<uint32_t> queued_indexes_;
  std::vector<Message> messages_;
  std::vector<mmsghdr> headers_;
  uint32_t message_count_ = 0;
  uint64_t datagram_count_ = 0;
  uint64_t send_count_ = 0;
  uint64_t error_count_ = 0;
};

}  // namespace syntick
