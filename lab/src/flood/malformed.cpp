#include "flood/malformed.hpp"

#include <cstring>

#include "packet/write.hpp"

namespace syntick::lab {
namespace {

constexpr uint32_t kTruncatedTcpSize = 12;
constexpr uint8_t kMoreFragmentsFlag = 0x20;
constexpr uint8_t kIpv6FragmentProtocol = 44;
constexpr uint32_t kIpv6FragmentHeaderSize = 8;

void make_first_fragment(const Segment& syn, ForgedPacket& packet) {
  uint8_t* bytes = packet.bytes.data();
  if (syn.flow.is_ipv4()) {
    bytes[6] = kMoreFragmentsFlag;
    store_be16(bytes + 10, 0);
    store_raw(bytes + 10, finish_checksum(sum_bytes(bytes, kIpv4HeaderSize)));
    return;
  }
  uint8_t* header = bytes + kIpv6HeaderSize;
  std::memmove(header + kIpv6FragmentHeaderSize, header, packet.size - kIpv6HeaderSize);
  store_be32(header, uint32_t{kProtocolTcp} << 24 | 1);  // offset 0, more fragments
  store_be32(header + 4, syn.sequence);                  // identification
  packet.size += kIpv6FragmentHeaderSize;
  write_ip_header(syn, packet.size - kIpv6HeaderSize, bytes, kIpv6FragmentProtocol);
}

}  // namespace

void corrupt_syn(Defect defect, ForgedPacket& packet) {
  uint8_t* bytes = packet.bytes.data();
  Segment syn;
  parse_segment(packet.get_view(), syn);
  switch (defect) {
    case Defect::kBadChecksum:
      bytes[syn.tcp_offset + 16] ^= 1;
      break;
    case Defect::kTruncation:
      packet.size = write_ip_header(syn, kTruncatedTcpSize, bytes) + kTruncatedTcpSize;
      break;
    case Defect::kBadOptionLength:
      packet.size = write_segment(syn, EncodedOptions{{kOptionMss, 7}, 4}, nullptr, bytes);
      break;
    case Defect::kSynFin:
      syn.flags |= kFin;
      packet.size = write_segment(syn, nullptr, bytes);
      break;
    case Defect::kFragment:
      make_first_fragment(syn, packet);
      break;
  }
}

}  // namespace syntick::lab
