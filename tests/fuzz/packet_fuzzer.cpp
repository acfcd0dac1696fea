// The input is one IP packet. It is tried as it is and with correct checksums, between genuine SYNs.
#include "fuzz/instruction_sets.hpp"
#include "responder/classify.hpp"
#include "support/checksums.hpp"

namespace syntick::test {
namespace {

using Bytes = std::vector<uint8_t>;

constexpr uint32_t kBatchSize = 20;

void check_reply(const Segment& syn, PacketView reply) {
  Segment syn_ack;
  check_property(
      parse_segment(reply, syn_ack) == ParseStatus::kOk && has_valid_checksums(reply.data, syn_ack),
      "a reply is well-formed");
  check_property(syn_ack.flow == syn.flow.get_reverse(), "a reply goes to the SYN's source");
  check_property(reply.size <= syn.payload_offset + 4U,
                 "a reply exceeds its SYN's headers by at most 4 bytes");
  Handshake handshake{};
  check_property(validate_completion(kFuzzKeys, make_completion(syn_ack), handshake),
                 "a reply's cookie validates");
  check_property(handshake.client_mss <= get_offer(syn).mss, "the MSS only rounds down");
}

// `packet` has no spare capacity, so AddressSanitizer reports any read past its end.
void check_packet(const Bytes& packet, uint8_t padding_byte) {
  const auto size = static_cast<uint32_t>(packet.size());
  Segment segment;
  const ParseStatus status = parse_segment({packet.data(), size}, segment);
  const Outcome outcome = classify_packet({packet.data(), size}, kServices, segment);
  check_property(
      status == ParseStatus::kOk || (outcome != Outcome::kSegment && outcome != Outcome::kSynAnswered),
      "the classifier accepts only what the parser accepts");

  Bytes padded(std::max(size, kPacketReadSize), padding_byte);
  std::ranges::copy(packet, padded.begin());
  SynGenerator generator(size);
  uint8_t neighbour[kPacketReadSize]{};
  const Segment neighbour_syn = generator.draw_syn(generator.draw_flag());
  std::vector<PacketView> batch(kBatchSize, {neighbour, write_segment(neighbour_syn, nullptr, neighbour)});
  for (uint32_t index = 0; index < kBatchSize; index += 3) batch[index] = {padded.data(), size};

  const BatchResult& result = compare_instruction_sets(batch);
  check_property(result.outcomes[1] == Outcome::kSynAnswered, "a packet does not affect its neighbours");
  check_property(result.outcomes[0] == outcome || result.outcomes[0] == Outcome::kMssTooSmall,
                 "bytes after a packet do not affect it");
  if (result.outcomes[0] == Outcome::kSynAnswered) check_reply(segment, result.get_reply(0));
}

void check_input(Bytes packet) {
  check_packet(packet, 0);
  const bool is_ipv4 = packet[0] >> 4 == 4;
  if (packet.size() < (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + kTcpHeaderSize) return;
  repair_checksums(packet, is_ipv4);
  check_packet(packet, 0xff);
}

}  // namespace
}  // namespace syntick::test

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size != 0) syntick::test::check_input({data, data + size});  // an empty vector has a null pointer
  return 0;
}
