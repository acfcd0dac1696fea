// Reads the IP packets of a pcap or pcapng file.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "packet/bytes.hpp"

namespace syntick {

struct CapturedPacket {
  uint64_t frame_number;  // from 1, as Wireshark counts
  int64_t unix_time_us;
  // Empty if the frame is not IP. Bytes that the capture omitted read as zero, and kPacketReadSize bytes are
  // readable. A checksum or IP length that says nothing about the packets on the wire, because of offloads or
  // omitted bytes, is replaced by a correct one.
  PacketView packet;
  bool has_all_headers;  // false if the capture's snapshot length cut into them
};

// `path` may be "-" for stdin. UDP datagrams to or from `tunnel_port` are replaced by the packets in them.
// Throws InputError, after visiting the packets before the damage.
void read_capture(const std::string& path, std::optional<uint16_t> tunnel_port,
                  const std::function<void(const CapturedPacket&)>& visit_packet);

}  // namespace syntick
