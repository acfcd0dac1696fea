#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/services.hpp"
#include "generators/test_plan.hpp"
#include "memif/flood.hpp"
#include "memif/receiver.hpp"
#include "packet/parse.hpp"
#include "responder/responder.hpp"
#include "router/ecmp.hpp"

namespace syntick::lab {
namespace {

constexpr uint32_t kRingSize = 512;
constexpr uint32_t kBufferSize = 256;
constexpr LinkAddresses kAddresses{MacAddress{0x0102}, MacAddress{0x0202}};

// Plays the client, which returns each frame in the buffer that it arrived in.
class MemifTest : public testing::Test {
 protected:
  using FrameEditor = std::function<void(uint8_t* frame, uint32_t& size)>;

  struct RingMemory {
    MemifRingHeader header{};
    MemifDescriptor descriptors[kRingSize]{};
  };

  MemifTest() {
    plan_.clients.ipv6_fraction = 0.3;
    plan_.floods = {{.interval = {0, 1}, .rate_pps = 1e6, .source_prefixes = plan_.clients.source_prefixes}};
    for (uint32_t slot = 0; slot < kRingSize; ++slot)
      to_client_.descriptors[slot] = {0, 0, kBufferSize, slot * kBufferSize, 0};
    to_client_.header.head = kRingSize;
  }

  void answer_syn(uint8_t* frame, uint32_t& size) {
    const PacketView packet{frame + kEthernetHeaderSize, size - kEthernetHeaderSize};
    LiveKeys keys{};
    keys.count = 1;
    Responder(make_service_set(plan_.service_endpoints)).process_batch({&packet, 1}, keys, 1, result_);
    ASSERT_EQ(result_.outcomes[0], Outcome::kSynAnswered);
    std::copy_n(result_.replies[0], result_.reply_sizes[0], frame + kEthernetHeaderSize);
    size = kEthernetHeaderSize + result_.reply_sizes[0];
  }

  // Sends a ring of flood frames, and receives them after `edit_frame`. Returns the number of handled frames.
  uint32_t exchange_frames(const FrameEditor& edit_frame) {
    const Population population(plan_);
    EXPECT_EQ(sender_.send_flood({population, 0, Sequences::kDerived}, random_, kRingSize + 1), kRingSize);
    for (uint32_t slot = 0; slot < kRingSize; ++slot) {
      MemifDescriptor& descriptor = from_client_.descriptors[slot] = to_client_.descriptors[slot];
      swap_mac_addresses(region_ + descriptor.offset);
      edit_frame(region_ + descriptor.offset, descriptor.size);
    }
    to_client_.header.head += kRingSize;
    from_client_.header.head += kRingSize;
    uint32_t handled_count = 0;
    while (receiver_.receive_frames([&](FrameKind, std::span<const uint8_t>) { ++handled_count; }) != 0) {
    }
    return handled_count;
  }

  Plan plan_ = make_test_plan();
  Random random_{1};
  BatchResult result_{};
  std::vector<uint8_t> buffers_ = std::vector<uint8_t>(kRingSize * kBufferSize);
  uint8_t* region_ = buffers_.data();
  RingMemory to_client_;
  RingMemory from_client_;
  MemifSender sender_{{&to_client_.header, kRingSize - 1, &region_}, kAddresses};
  MemifReceiver receiver_{{&from_client_.header, kRingSize - 1, &region_}, kAddresses};
  const MemifReceiverCounters& counters_ = receiver_.get_counters();
};

TEST_F(MemifTest, RecognizesRepliesAndPassedFramesOfEveryLayout) {
  uint32_t expected_count = 0;
  for (const FloodLayout layout :
       {FloodLayout::kClientMix, FloodLayout::kNoOptions, FloodLayout::kUnusualOptions,
        FloodLayout::kIpOptions, FloodLayout::kPayload}) {
    plan_.floods[0].layout = layout;
    expected_count += kRingSize;
    EXPECT_EQ(exchange_frames([&](uint8_t* frame, uint32_t& size) { answer_syn(frame, size); }), 0U);
    EXPECT_EQ(counters_.flood_replies.get(), expected_count);
    EXPECT_EQ(exchange_frames([](uint8_t*, uint32_t&) {}), kRingSize);
    EXPECT_EQ(counters_.passed_flood_frames.get(), expected_count);
  }
  plan_.floods[0].kind = FloodKind::kAck;
  exchange_frames([](uint8_t*, uint32_t&) {});
  EXPECT_EQ(counters_.passed_flood_frames.get(), expected_count + kRingSize);
}

TEST_F(MemifTest, CountsNoCorruptedReplyAsRight) {
  for (int round = 0; round < 16; ++round) {
    exchange_frames([&](uint8_t* frame, uint32_t& size) {
      answer_syn(frame, size);
      // No checksum covers IPv6's traffic class, flow label and hop limit.
      const bool is_ipv6 = frame[kEthernetHeaderSize] >> 4 == 6;
      uint32_t offset = random_.draw_below(size);
      if (is_ipv6 && offset >= kEthernetHeaderSize && offset < kEthernetHeaderSize + 8) offset = 0;
      frame[offset] ^= 1 << random_.draw_below(8);
    });
  }
  EXPECT_EQ(counters_.flood_replies.get(), 0U);
  EXPECT_EQ(counters_.wrong_replies.get() + counters_.other_frames.get(), 16 * kRingSize);
}

TEST_F(MemifTest, FloodHasNewTuplesFromItsPrefixesOnly) {
  plan_.floods[0].source_prefixes = {parse_prefix("198.18.0.0/15"), parse_prefix("2001:db8:2::/104")};
  std::set<uint64_t> tuple_hashes;
  exchange_frames([&](uint8_t* frame, uint32_t& size) {
    Segment syn;
    ASSERT_EQ(parse_segment({frame + kEthernetHeaderSize, size - kEthernetHeaderSize}, syn),
              ParseStatus::kOk);
    Address network = syn.flow.source;
    network.words[3] &= to_wire(syn.flow.is_ipv4() ? 0xfffe'0000 : 0xff00'0000);
    EXPECT_EQ(network, plan_.floods[0].source_prefixes[syn.flow.is_ipv4() ? 0 : 1].address);
    EXPECT_GE(syn.flow.source_port, kFirstClientPort);
    tuple_hashes.insert(hash_tuple(syn.flow));
  });
  EXPECT_EQ(tuple_hashes.size(), kRingSize);

  plan_.floods[0].tuple_count = 5;
  tuple_hashes.clear();
  exchange_frames([&](uint8_t* frame, uint32_t& size) {
    Segment syn;
    parse_segment({frame + kEthernetHeaderSize, size - kEthernetHeaderSize}, syn);
    tuple_hashes.insert(hash_tuple(syn.flow));
  });
  EXPECT_EQ(tuple_hashes.size(), 5U);
}

TEST_F(MemifTest, CountsTheFloodThatFindsTheRingFullAndEnds) {
  const Population population(plan_);
  const std::deque<PacketForger> forgers = make_memif_forgers(population);
  MemifFlood flood(forgers, 0.25, random_);
  for (double time_s = 0; !flood.is_finished(time_s); time_s += 1e-4) {
    flood.take_due_frames(time_s, {&sender_, &sender_});
    flood.send_due_frames();
  }
  EXPECT_EQ(flood.get_counters(0).sent.get(), kRingSize);
  EXPECT_EQ(flood.get_counters(0).ring_drops.get(), 250'000 - kRingSize);
}

TEST_F(MemifTest, SortsEntriesIntoRingsByTheSynFlag) {
  plan_.floods.resize(4, plan_.floods[0]);
  plan_.floods[1].kind = FloodKind::kSynAck;
  plan_.floods[2].kind = FloodKind::kAck;
  plan_.floods[3].kind = FloodKind::kRst;
  const Population population(plan_);
  const std::deque<PacketForger> forgers = make_memif_forgers(population);
  MemifFlood flood(forgers, 1, random_);
  flood.take_due_frames(1e-4, {.syns = nullptr, .segments = &sender_});
  flood.send_due_frames();
  for (const size_t index : {0, 1, 2, 3}) {
    EXPECT_EQ(flood.get_counters(index).sent.get() != 0, index >= 2);
    EXPECT_EQ(flood.get_counters(index).unfiltered.get() != 0, index < 2);
  }
}

TEST_F(MemifTest, ForgesEveryKindOfSegmentFromEverySource) {
  FloodPlan& flood = plan_.floods[0];
  uint32_t passed_count = 0;
  uint32_t segment_count = 0;
  for (const auto& [kind, flags] : {std::pair<FloodKind, uint8_t>{FloodKind::kAck, kAck},
                                    {FloodKind::kRst, kRst | kAck},
                                    {FloodKind::kSynAck, kSyn | kAck}}) {
    for (const FloodSource source : {FloodSource::kRandom, FloodSource::kClientAddresses}) {
      for (const bool sent_twice : {false, true}) {
        flood.kind = kind;
        flood.source = source;
        flood.sent_twice = sent_twice;
        std::map<std::vector<uint8_t>, uint32_t> frame_counts;
        std::set<uint32_t> acknowledgements;
        exchange_frames([&](uint8_t* frame, uint32_t& size) {
          const PacketView packet{frame + kEthernetHeaderSize, size - kEthernetHeaderSize};
          Segment segment;
          ASSERT_EQ(parse_segment(packet, segment), ParseStatus::kOk);
          EXPECT_TRUE(has_valid_checksums(packet.data, segment));
          EXPECT_EQ(segment.flags, flags);
          const uint16_t port = segment.flow.source_port;
          EXPECT_TRUE(flood.kind == FloodKind::kSynAck ? port == 80 || port == 443
                                                       : port >= kFirstClientPort);
          acknowledgements.insert(segment.acknowledgement);
          ++frame_counts[{frame, frame + size}];
        });
        for (const auto& [frame, count] : frame_counts) EXPECT_EQ(count, sent_twice ? 2U : 1U);
        EXPECT_EQ(acknowledgements.size(), frame_counts.size());
        EXPECT_EQ(counters_.passed_flood_frames.get(), passed_count += kRingSize);
        EXPECT_EQ(counters_.passed_segments.get(), segment_count += flood.has_syn_flag() ? 0 : kRingSize);
      }
    }
  }
}

TEST_F(MemifTest, RefusesAFrameLargerThanItsBuffer) {
  EXPECT_FALSE(sender_.send_frame(std::vector<uint8_t>(kBufferSize + 1)));
  EXPECT_TRUE(sender_.send_frame(std::vector<uint8_t>(kBufferSize, 7)));
  EXPECT_EQ(to_client_.header.tail, 1);
  EXPECT_EQ(buffers_[kBufferSize - 1], 7);
}

}  // namespace
}  // namespace syntick::lab
