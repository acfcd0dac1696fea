// Every instruction set against the general parser, the packet writer and libsodium.
#include "responder/responder.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include <cstring>
#include <memory>

#include "responder/classify.hpp"
#include "support/checksums.hpp"
#include "support/ip_options.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

using Packet = std::vector<uint8_t>;

Packet serialize_segment(const Segment& segment, const EncodedOptions& options) {
  const Packet payload(segment.payload_size, 'x');
  Packet packet(kMaxHeadersSize + payload.size());
  packet.resize(write_segment(segment, options, payload.data(), packet.data()));
  return packet;
}

Packet serialize_segment(const Segment& segment) {
  return serialize_segment(segment, encode_options(segment.options));
}

class ResponderTest : public testing::TestWithParam<InstructionSet> {
 protected:
  void process_packets(const std::vector<Packet>& packets, uint32_t reply_budget = kMaxBatchSize) {
    buffers_ = packets;
    views_.clear();
    for (Packet& buffer : buffers_) {
      const auto size = static_cast<uint32_t>(buffer.size());
      buffer.resize(std::max(size, kPacketReadSize), 0xa5);
      views_.push_back({buffer.data(), size});
    }
    responder_.process_batch(views_, keys_, reply_budget, *result_);
  }

  Outcome get_outcome(const Packet& packet) {
    process_packets(std::vector<Packet>(20, packet));
    return result_->outcomes[0];
  }

  Packet get_reply(uint32_t index) const {
    const PacketView reply = result_->get_reply(index);
    return {reply.data, reply.data + reply.size};
  }

  Packet draw_packet(bool is_ipv4, bool has_long_header = false) {
    Segment syn = generator_.draw_syn(is_ipv4);
    if (generator_.draw_below(30) == 0) syn.payload_size = static_cast<uint16_t>(generator_.draw_below(600));
    Packet packet =
        generator_.draw_flag() ? serialize_segment(syn) : serialize_segment(syn, generator_.draw_options());
    if (has_long_header || generator_.draw_below(8) == 0)
      lengthen_ip_header(packet, 8 + 8 * generator_.draw_below(5));
    if (generator_.draw_below(3) == 0) {
      constexpr uint8_t kValues[] = {0, 1, 2, 4, 6, 8, 0x10, 0x40, 0x46, 0x50, 0x60, 0x7f, 0xe0, 0xf0, 0xff};
      uint8_t& byte = packet[generator_.draw_below(static_cast<uint32_t>(packet.size()))];
      byte = generator_.draw_flag() ? byte ^ 1U << generator_.draw_below(8)
                                    : kValues[generator_.draw_below(sizeof(kValues))];
      if (generator_.draw_below(4) != 0) repair_checksums(packet, is_ipv4);
    }
    if (generator_.draw_below(20) == 0)
      packet.resize(generator_.draw_below(static_cast<uint32_t>(packet.size()) + 8), 0x5a);
    return packet;
  }

  SynGenerator generator_{7};
  LiveKeys keys_ = generator_.draw_keys(kMaxLiveKeys);
  Responder responder_{kServices, GetParam()};
  std::unique_ptr<BatchResult> result_ = std::make_unique<BatchResult>();
  std::vector<Packet> buffers_;
  std::vector<PacketView> views_;
};

TEST_P(ResponderTest, AgreesWithTheGeneralParserOnMutatedPackets) {
  for (int batch = 0; batch < 3600; ++batch) {
    // Batches of one family, and batches whose packets all have long IP headers, take shortcuts.
    const bool has_long_headers = batch >= 3000;
    std::vector<Packet> packets(generator_.draw_below(kMaxBatchSize + 1));
    const uint32_t ipv6_percent = has_long_headers ? batch % 3 * 50 : generator_.draw_below(101);
    for (Packet& packet : packets)
      packet = draw_packet(generator_.draw_below(100) >= ipv6_percent, has_long_headers);
    process_packets(packets);

    std::vector<uint16_t> other_indexes;
    for (size_t index = 0; index < packets.size(); ++index) {
      const Packet& packet = packets[index];
      Segment syn;
      Segment syn_ack;
      Outcome expected =
          classify_packet({packet.data(), static_cast<uint32_t>(packet.size())}, kServices, syn);
      if (expected == Outcome::kSynAnswered && !make_syn_ack(keys_.keys[0], syn, syn_ack))
        expected = Outcome::kMssTooSmall;
      ASSERT_EQ(result_->outcomes[index], expected) << testing::PrintToString(packet);
      ASSERT_EQ(result_->tcp_flags[index], syn.flags);
      if (expected == Outcome::kSynAnswered) {
        ASSERT_EQ(get_reply(index), serialize_segment(syn_ack));
      } else {
        other_indexes.push_back(index);
      }
    }
    ASSERT_EQ(std::vector(result_->other_indexes, result_->other_indexes + result_->other_count),
              other_indexes);
    ASSERT_EQ(result_->reply_count, packets.size() - other_indexes.size());
  }
}

TEST_P(ResponderTest, AgreesWithTheGeneralParserOnManyServices) {
  const auto make_address = [](bool is_ipv4, uint32_t number) {
    Address address = (is_ipv4 ? kIpv4Service : kIpv6Service).address;
    address.words[3] ^= to_wire(number);
    return address;
  };
  std::vector<Service> list;
  for (uint32_t index = 0; index < kMaxServices; ++index) {
    const auto port = static_cast<uint16_t>(100 + index / 64 * 10 + index % 3);
    list.push_back({make_address(index % 2 == 0, index % 64 / 2 * 3), port, static_cast<uint16_t>(port + 5)});
  }
  const ServiceSet services = make_service_set(list);
  responder_ = Responder(services, GetParam());
  uint32_t reply_count = 0;
  for (uint32_t batch = 0; batch < 200; ++batch) {
    std::vector<Packet> packets(kMaxBatchSize);
    for (Packet& packet : packets) {
      Segment syn = generator_.draw_syn(generator_.draw_below(4) < batch % 5);
      const bool is_ipv4 = syn.flow.is_ipv4();
      const bool is_varied = generator_.draw_below(20) <= batch % 20;
      syn.flow.destination = make_address(is_ipv4, is_varied ? generator_.draw_below(100) : 0);
      syn.flow.destination_port = static_cast<uint16_t>(is_varied ? 98 + generator_.draw_below(42) : 103);
      if (generator_.draw_below(10) == 0) syn.flow.source = make_address(is_ipv4, generator_.draw_below(128));
      packet = serialize_segment(syn);
    }
    process_packets(packets);
    reply_count += result_->reply_count;
    for (uint32_t index = 0; index < packets.size(); ++index) {
      Segment syn;
      ASSERT_EQ(result_->outcomes[index], classify_packet(views_[index], services, syn));
      if (result_->tcp_flags[index] == 0) continue;
      ASSERT_EQ(result_->service_indexes[index],
                services.find_service(syn.flow.destination, syn.flow.destination_port).index);
    }
  }
  EXPECT_GT(reply_count, 10'000);
}

TEST_P(ResponderTest, HashAgreesWithLibsodium) {
  std::vector<Packet> packets(kMaxBatchSize);
  for (Packet& packet : packets) {
    Segment syn = generator_.draw_syn(generator_.draw_flag());
    syn.flags = kSyn;
    syn.options = {1, 0, 1220, 0, true, false, false, true};  // profile 1
    packet = serialize_segment(syn);
  }
  process_packets(packets);
  for (uint32_t index = 0; index < packets.size(); ++index) {
    const bool is_ipv4 = packets[index][0] == 0x45;
    uint8_t hash[crypto_shorthash_siphash24_BYTES];
    crypto_shorthash_siphash24(hash, &packets[index][is_ipv4 ? 12 : 8], is_ipv4 ? 16 : 40,
                               reinterpret_cast<const uint8_t*>(&keys_.keys[0].hash_key));
    Segment reply;
    ASSERT_EQ(parse_segment(result_->get_reply(index), reply), ParseStatus::kOk);
    ASSERT_EQ(reply.sequence, load_raw<uint32_t>(hash) ^ 1U << 27);
    ASSERT_EQ(reply.options.timestamp_value, load_raw<uint32_t>(hash + 4) ^ 1220U << 21 ^ kSynTimestampFlag);
  }
}

TEST_P(ResponderTest, GivesTheBudgetToTheEarliestSyns) {
  std::vector<Packet> packets(kMaxBatchSize);
  for (uint32_t index = 0; index < packets.size(); ++index) {
    Segment segment = generator_.draw_syn(generator_.draw_flag());
    if (index % 4 == 3) segment.flags = kAck;
    packets[index] = serialize_segment(segment);
  }
  constexpr uint32_t kSynCount = kMaxBatchSize / 4 * 3;
  for (uint32_t budget = 0; budget <= kSynCount + 8; ++budget) {
    process_packets(packets, budget);
    for (uint32_t index = 0; index < packets.size(); ++index) {
      const Outcome syn_outcome = index - index / 4 < budget ? Outcome::kSynAnswered : Outcome::kShed;
      ASSERT_EQ(result_->outcomes[index], index % 4 == 3 ? Outcome::kSegment : syn_outcome);
    }
    ASSERT_EQ(result_->reply_count, std::min(budget, kSynCount));
    ASSERT_EQ(result_->shed_count, kSynCount - result_->reply_count);
    ASSERT_EQ(result_->other_count, kMaxBatchSize - kSynCount);
  }
}

TEST_P(ResponderTest, PassesSynsWithoutKeys) {
  keys_.count = 0;
  EXPECT_EQ(get_outcome(serialize_segment(generator_.draw_syn(true))), Outcome::kNoKeyring);
}

TEST_P(ResponderTest, NamesTheReasonForEachAlteredIpv4Header) {
  const struct {
    uint32_t offset;
    Packet bytes;
    Outcome expected;
  } cases[] = {
      {0, {0x44}, Outcome::kBadIpHeader},
      {0, {0x55}, Outcome::kBadIpHeader},
      {2, {0x01}, Outcome::kTruncated},
      {6, {0x20}, Outcome::kBadFragment},
      {6, {0x00, 0x01}, Outcome::kBadFragment},
      {6, {0x00, 0x10}, Outcome::kFragment},
      {9, {17}, Outcome::kOtherTraffic},
      {12, {224}, Outcome::kBadSource},
      {12, {127}, Outcome::kBadSource},
      {12, {0, 0, 0, 0}, Outcome::kBadSource},
      {12, {255, 255, 255, 255}, Outcome::kBadSource},
      {12, {192, 0, 2, 1}, Outcome::kBadSource},
      {19, {2}, Outcome::kOtherTraffic},
      {23, {22}, Outcome::kOtherTraffic},
      {32, {0x40}, Outcome::kBadTcpHeader},
      {32, {0xf0}, Outcome::kBadTcpHeader},
      {32, {0x61, 0xc2}, Outcome::kSynAnswered},
      {33, {kSyn | kFin}, Outcome::kBadFlags},
      {33, {kSyn | kRst}, Outcome::kBadFlags},
      {33, {kSyn | kAck}, Outcome::kSynAck},
      {33, {0}, Outcome::kBadFlags},
      {33, {kFin | kPsh}, Outcome::kBadFlags},
      {33, {kFin | kAck}, Outcome::kSegment},
      {33, {kRst}, Outcome::kSegment},
      {40, {1, 1, 1, 2}, Outcome::kBadOptions},
      {40, {2, 3, 5, 1}, Outcome::kBadOptions},
      {40, {30, 0}, Outcome::kBadOptions},
      {40, {30, 5}, Outcome::kBadOptions},
      {42, {2, 23}, Outcome::kMssTooSmall},
  };
  Segment syn = generator_.draw_syn(true);
  syn.options = {0, 0, 1460, 0, true, false, false, false};
  for (const auto& [offset, bytes, expected] : cases) {
    Packet packet = serialize_segment(syn);
    std::ranges::copy(bytes, packet.begin() + offset);
    repair_checksums(packet, true);
    EXPECT_EQ(get_outcome(packet), expected) << "offset " << offset << " " << testing::PrintToString(bytes);
  }
  for (const uint32_t checksum_offset : {10, 36}) {
    Packet packet = serialize_segment(syn);
    packet[checksum_offset] ^= 1;
    EXPECT_EQ(get_outcome(packet), Outcome::kBadChecksum);
  }
}

TEST_P(ResponderTest, AnswersSynsBehindIpOptionsAndExtensionHeaders) {
  for (const bool is_ipv4 : {true, false}) {
    Packet packet = serialize_segment(generator_.draw_syn(is_ipv4));
    ASSERT_EQ(get_outcome(packet), Outcome::kSynAnswered);
    const Packet expected_reply = get_reply(0);
    lengthen_ip_header(packet, 8);
    ASSERT_EQ(get_outcome(packet), Outcome::kSynAnswered);
    EXPECT_EQ(get_reply(0), expected_reply);
  }
}

TEST_P(ResponderTest, CountsTheCompletionsOfEveryLiveKeyAmongOtherPackets) {
  const SlotKey unknown_key = generator_.draw_keys(1).keys[0];
  for (int batch = 0; batch < 300; ++batch) {
    std::vector<Packet> packets(generator_.draw_below(kMaxBatchSize + 1));
    const uint32_t ipv6_percent = generator_.draw_below(101);
    CompletionCounts expected;
    for (Packet& packet : packets) {
      Segment syn = generator_.draw_syn(generator_.draw_below(100) >= ipv6_percent);
      syn.options.has_timestamps = true;
      const uint32_t key_index = generator_.draw_below(2 * kMaxLiveKeys);
      Segment segment =
          complete_handshake(key_index < kMaxLiveKeys ? keys_.keys[key_index] : unknown_key, syn);
      segment.payload_size = static_cast<uint16_t>(generator_.draw_flag() ? generator_.draw_below(1500) : 0);
      const uint32_t alteration = generator_.draw_below(8);
      if (alteration == 0) segment = syn;
      if (alteration == 1) segment.flags |= kRst;
      if (alteration == 2) segment.options.timestamp_echo ^= 1;
      if (alteration >= 2)
        ++(key_index < kMaxLiveKeys && alteration != 2 ? expected.valid : expected.invalid);
      packet = serialize_segment(segment);
    }
    process_packets(packets);
    const CompletionCounts counts = responder_.count_completions(views_, *result_, keys_);
    ASSERT_EQ(counts.valid, expected.valid);
    ASSERT_EQ(counts.invalid, expected.invalid);
  }
}

TEST_P(ResponderTest, SearchFindsExactlyTheOffsetsInRange) {
  for (const bool is_ipv4 : {true, false}) {
    const Segment completion = complete_handshake(keys_.keys[4], generator_.draw_syn(is_ipv4));
    for (int32_t offset = -40; offset < 140; ++offset) {
      Segment later = completion;
      later.sequence += offset;
      ASSERT_EQ(responder_.search_cookie(keys_, later, -1, 100), offset >= -1 && offset <= 100) << offset;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, ResponderTest, testing::ValuesIn(get_supported_instruction_sets()),
                         [](const auto& test) { return std::string(get_name(test.param)); });

}  // namespace
}  // namespace syntick::test
