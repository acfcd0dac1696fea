// The input is one tunnel datagram. Its packets are processed in place, as a worker does.
#include "fuzz/instruction_sets.hpp"
#include "tunnel/framing.hpp"

namespace syntick::test {
namespace {

void check_datagram(std::span<const uint8_t> datagram) {
  // Both buffers have the smallest documented size, so AddressSanitizer reports any excess.
  std::vector<uint8_t> buffer(datagram.size() + kPacketReadSize, 0x45);
  std::vector<PacketView> storage((datagram.size() + kIpv4HeaderSize - 1) / kIpv4HeaderSize);
  const uint8_t* end = std::to_address(std::ranges::copy(datagram, buffer.begin()).out);
  const std::span packets(storage.data(), split_datagram(buffer.data(), end, storage.data()));

  const uint8_t* position = buffer.data();
  for (const PacketView& packet : packets) {
    check_property(packet.data == position && packet.size != 0, "packets are contiguous and not empty");
    position += packet.size;
    check_property(position <= end, "a packet ends within the datagram");
    check_property(is_whole_packet(packet) || position == end, "only the last packet is malformed");
  }
  check_property(position == end || *position == 0, "only padding is skipped");
  if (!datagram.empty()) {
    PacketView single{};
    position = buffer.data();
    split_single_packets(position, end, static_cast<uint32_t>(datagram.size()), &single);
    check_property(position == buffer.data() || (packets.size() == 1 && packets[0].size == single.size),
                   "both splitters find the same packet");
  }
  compare_instruction_sets(packets.first(std::min<size_t>(packets.size(), kMaxBatchSize)));
}

}  // namespace
}  // namespace syntick::test

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  syntick::test::check_datagram({data, size});
  return 0;
}
