// The loaded XDP program against Responder, on SYNs of every shape and on mutations of them.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <memory>

#include "responder/classify.hpp"
#include "responder/responder.hpp"
#include "xdp_program/loaded_program.hpp"

namespace syntick::test {
namespace {

constexpr uint32_t kPacketCount = 150'000;
constexpr uint32_t kMaxPaddingSize = 8;

std::string format_hex(const Bytes& bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

class XdpEqualityTest : public testing::Test {
 protected:
  explicit XdpEqualityTest(uint8_t disabled_options = 0)
      : keys_(generator_.draw_keys(kMaxLiveKeys, {1460, 16384, 7, disabled_options})) {}

  Bytes draw_bytes(uint32_t size) {
    Bytes bytes(size);
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(generator_.draw_word());
    return bytes;
  }

  bool draw_one_in(uint32_t count) { return generator_.draw_below(count) == 0; }

  EncodedOptions draw_options(const Segment& syn) {
    if (draw_one_in(8)) return {};
    if (draw_one_in(2)) return generator_.draw_options();
    return encode_options(syn.options);
  }

  // Inserts IPv4 options or IPv6 extension headers, and returns the offset of the TCP header.
  uint32_t extend_ip_header(Bytes& packet, bool is_ipv4) {
    if (is_ipv4) {
      const Bytes options = draw_bytes(4 + 4 * generator_.draw_below(10));
      packet.insert(packet.begin() + kIpv4HeaderSize, options.begin(), options.end());
      packet[0] += options.size() / 4;
      store_be16(&packet[2], packet.size());
      return kIpv4HeaderSize + options.size();
    }
    const size_t old_size = packet.size();
    for (uint32_t count = 1 + generator_.draw_below(kMaxExtensionHeaders + 1); count != 0; --count) {
      constexpr uint8_t kTypes[] = {0, 43, 60};
      Bytes extension = draw_bytes(8 + 8 * generator_.draw_below(draw_one_in(4) ? 60 : 2));
      extension[0] = std::exchange(packet[6], kTypes[generator_.draw_below(sizeof(kTypes))]);
      extension[1] = extension.size() / 8 - 1;
      packet.insert(packet.begin() + kIpv6HeaderSize, extension.begin(), extension.end());
    }
    store_be16(&packet[4], packet.size() - kIpv6HeaderSize);
    return kIpv6HeaderSize + packet.size() - old_size;
  }

  static void repair_checksums(Bytes& packet, bool is_ipv4, uint32_t tcp_offset) {
    const uint32_t tcp_size = packet.size() - tcp_offset;
    store_be16(&packet[tcp_offset + 16], 0);
    const uint64_t address_sum = is_ipv4 ? sum_bytes(&packet[12], 8) : sum_bytes(&packet[8], 32);
    store_raw(&packet[tcp_offset + 16], finish_checksum(sum_pseudo_header({}, tcp_size) + address_sum +
                                                        sum_bytes(&packet[tcp_offset], tcp_size)));
    if (!is_ipv4) return;
    store_be16(&packet[10], 0);
    store_raw(&packet[10], finish_checksum(sum_bytes(packet.data(), tcp_offset)));
  }

  Bytes draw_packet(bool is_ipv4) {
    Segment syn = generator_.draw_syn(is_ipv4);
    if (draw_one_in(10)) syn.flags = static_cast<uint8_t>(generator_.draw_word());
    if (draw_one_in(4)) syn.payload_size = generator_.draw_below(draw_one_in(4) ? 9000 : 200);
    Bytes packet(kMaxHeadersSize + syn.payload_size);
    packet.resize(
        write_segment(syn, draw_options(syn), draw_bytes(syn.payload_size + 1).data(), packet.data()));
    uint32_t tcp_offset = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
    if (draw_one_in(4)) tcp_offset = extend_ip_header(packet, is_ipv4);
    const auto mutate_byte = [&](uint32_t limit) {
      uint8_t& byte = packet[generator_.draw_below(std::min<uint32_t>(limit, packet.size()))];
      byte = draw_one_in(2) ? byte ^ 1U << generator_.draw_below(8) : generator_.draw_below(10);
    };
    if (draw_one_in(4)) mutate_byte(tcp_offset + kTcpHeaderSize + kMaxTcpOptionsSize);
    repair_checksums(packet, is_ipv4, tcp_offset);
    if (draw_one_in(20)) mutate_byte(packet.size());
    if (draw_one_in(20)) packet.resize(1 + generator_.draw_below(packet.size()));
    if (draw_one_in(8)) packet.resize(packet.size() + generator_.draw_below(kMaxPaddingSize), 0);
    return packet;
  }

  // False for a packet that the program leaves to its host.
  static bool has_service_address(const Bytes& packet, bool is_ipv4) {
    if (packet.size() < (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) || packet[0] >> 4 != (is_ipv4 ? 4 : 6))
      return false;
    return kServices.contains_address(is_ipv4 ? Address::load_ipv4(&packet[16])
                                              : Address::load_ipv6(&packet[24]));
  }

  Outcome get_expected_outcome(Bytes packet) {
    const auto size = static_cast<uint32_t>(packet.size());
    // The program leaves the checksums and options of session packets to the servers.
    Segment segment;
    if (classify_headers(packet.data(), packet.data() + size, kServices, segment) == Outcome::kSegment &&
        screen_segment(segment.flags) == Outcome::kSegment)
      return uint32_t{segment.payload_offset} + segment.payload_size > size ? Outcome::kTruncated
                                                                            : Outcome::kSegment;
    packet.resize(std::max(size, kPacketReadSize));
    const PacketView view{packet.data(), size};
    responder_.process_batch({&view, 1}, keys_, 1, *result_);
    return result_->outcomes[0] == Outcome::kMssTooSmall ? Outcome::kSmallMss : result_->outcomes[0];
  }

  void compare_frame(bool is_fragmented) {
    const bool is_ipv4 = generator_.draw_flag();
    const uint32_t tag_count = generator_.draw_below(kMaxVlanTags + 1);
    const Bytes packet = draw_packet(is_ipv4);
    const Bytes frame = make_frame(packet, is_ipv4, tag_count);
    const uint32_t linear_size =
        !is_fragmented
            ? 0
            : std::min<uint32_t>(frame.size(),
                                 kEthernetHeaderSize + generator_.draw_below(draw_one_in(4) ? 1 : 120));
    SCOPED_TRACE(testing::Message() << "linear size " << linear_size << " of " << format_hex(frame));
    const Outcome outcome = get_expected_outcome(packet);
    const uint64_t old_count = program_.get_count(outcome);
    state_->small_mss_syns = {};
    RunResult result = program_.run_frame(frame, linear_size);
    if (!has_service_address(packet, is_ipv4)) {
      ASSERT_EQ(result.action, XDP_PASS);
      ASSERT_EQ(result.frame, frame);
      return;
    }
    ++outcome_counts_[outcome];
    ASSERT_EQ(program_.get_count(outcome), old_count + 1) << kOutcomeNames[static_cast<size_t>(outcome)];
    ASSERT_EQ(result.action, get_verdict(outcome) == Verdict::kDrop ? XDP_DROP : XDP_TX);
    if (result.action == XDP_DROP) return;
    Bytes expected = frame;
    if (outcome == Outcome::kSynAnswered) {
      const PacketView reply = result_->get_reply(0);
      expected = make_frame({reply.data, reply.data + reply.size}, is_ipv4, tag_count);
      // Declined timestamps and a declined window scale also become padding.
      const size_t declined_size = keys_.keys[0].server.disabled_options == 0 ? 0 : 16;
      ASSERT_LE(result.frame.size(), expected.size() + 2 * size_t{kMaxPaddingSize} + declined_size);
      result.frame.resize(std::min(expected.size(), result.frame.size()));  // without link-layer padding
    }
    swap_mac_addresses(expected.data());
    ASSERT_EQ(format_hex(result.frame), format_hex(expected));
  }

  void compare_frames(bool is_fragmented) {
    for (uint32_t index = 0; index < kPacketCount; ++index)
      ASSERT_NO_FATAL_FAILURE(compare_frame(is_fragmented));
    EXPECT_GT(outcome_counts_[Outcome::kSynAnswered], kPacketCount / 2);
    for (const Outcome outcome :
         {Outcome::kOtherTraffic, Outcome::kSegment, Outcome::kFragment, Outcome::kTruncated,
          Outcome::kBadIpHeader, Outcome::kBadTcpHeader, Outcome::kBadOptions, Outcome::kBadChecksum,
          Outcome::kBadFlags, Outcome::kBadFragment, Outcome::kBadSource, Outcome::kSynAck,
          Outcome::kSmallMss}) {
      EXPECT_GT(outcome_counts_[outcome], 0) << kOutcomeNames[static_cast<size_t>(outcome)];
    }
  }

  SynGenerator generator_{11};
  LiveKeys keys_;
  LoadedProgram program_{keys_};
  std::shared_ptr<FilterState> state_ = program_.get_program().get_filter_state();
  Responder responder_{kServices, InstructionSet::kScalar};
  std::unique_ptr<BatchResult> result_ = std::make_unique<BatchResult>();
  std::map<Outcome, uint32_t> outcome_counts_;
};

TEST_F(XdpEqualityTest, LinearFramesGetTheRespondersBytes) { compare_frames(false); }

TEST_F(XdpEqualityTest, FramesWithHeadersInFragmentsGetTheRespondersBytes) { compare_frames(true); }

class XdpDisabledOptionsTest : public XdpEqualityTest {
 protected:
  XdpDisabledOptionsTest() : XdpEqualityTest(kTimestampsOption | kWindowScalingOption) {}
};

TEST_F(XdpDisabledOptionsTest, FramesGetTheRespondersBytes) {
  for (uint32_t index = 0; index < kPacketCount / 20; ++index) ASSERT_NO_FATAL_FAILURE(compare_frame(false));
}

}  // namespace
}  // namespace syntick::test
