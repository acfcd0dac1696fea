#include "filter/limits/prefix_set.hpp"

#include "filter/limits_fixture.hpp"

namespace syntick::test {
namespace {

class BlockedSourcesTest : public LimitsFixture {
 protected:
  void block_prefixes(const std::vector<Prefix>& prefixes) {
    updates_.store_value({.blocked_sources = std::make_shared<const PrefixSet>(prefixes)});
  }

  // Copies the first `length` bits of `address`, and takes the others from `host_bits`.
  static Address combine_bits(Address address, uint32_t length, const Address& host_bits) {
    for (uint32_t index = 0; index < 4; ++index) {
      const uint32_t kept_count = std::clamp<int>(static_cast<int>(length - 32 * index), 0, 32);
      const uint32_t host_mask = to_wire(static_cast<uint32_t>(uint64_t{UINT32_MAX} >> kept_count));
      address.words[index] = (address.words[index] & ~host_mask) | (host_bits.words[index] & host_mask);
    }
    return address;
  }

  Address draw_bits() {
    return {{generator_.draw_word(), generator_.draw_word(), generator_.draw_word(), generator_.draw_word()}};
  }

  // Shares a random number of leading bits with `other`, so that prefixes nest and form clusters.
  Address draw_neighbour(const Address& other) {
    const uint32_t min_length = other.is_ipv4() ? 96 : 3;
    return combine_bits(other, min_length + generator_.draw_below(129 - min_length), draw_bits());
  }

  void check_sources(const std::vector<Prefix>& prefixes, const std::vector<Address>& sources) {
    const PrefixSet set(prefixes);
    for (size_t first = 0; first < sources.size(); first += kMaxBatchSize) {
      std::vector<PacketView> packets;
      for (size_t index = first; index < std::min(sources.size(), first + kMaxBatchSize); ++index) {
        uint8_t* data = bytes_[packets.size()].data();
        packets.push_back(
            {data, write_segment({.flow = {sources[index], sources[index], 1, 1}}, nullptr, data)});
      }
      SourceBatch batch;
      batch.packets = packets;
      set.prefetch_sources(batch);
      const PacketMask mask = set.find_sources(batch);
      for (uint32_t index = 0; index < packets.size(); ++index) {
        const Address& source = sources[first + index];
        ASSERT_EQ(
            mask.has_packet(index),
            std::ranges::any_of(prefixes, [&](const Prefix& prefix) { return prefix.contains(source); }))
            << format_address(source) << " among " << prefixes.size() << " prefixes";
      }
    }
  }
};

TEST_F(BlockedSourcesTest, AgreesWithALinearSearch) {
  for (const uint32_t count : {0, 1, 2, 3, 4, 5, 8, 30, 200, 1500}) {
    std::vector<Address> sources = {parse_address("198.18.0.1"), parse_address("2001:db8::1")};
    std::vector<Prefix> prefixes;
    while (prefixes.size() < count) {
      const Address address = draw_neighbour(sources[generator_.draw_below(sources.size())]);
      // Few prefixes are short, or they would cover the others.
      const uint32_t max_host_bit_count = (address.is_ipv4() ? 20 : 100) >> generator_.draw_below(5);
      const uint32_t length = 128 - generator_.draw_below(max_host_bit_count + 1);
      prefixes.push_back({combine_bits(address, length, {}), length});
      sources.push_back(address);
    }
    for (const auto& [address, length] : prefixes) {
      const Address ones = {{~0U, ~0U, ~0U, ~0U}};
      for (const uint32_t shared_length : {length, length - 1}) {
        for (const Address& host_bits : {Address{}, ones, draw_bits()})
          sources.push_back(combine_bits(address, shared_length, host_bits));
      }
      sources.push_back(draw_neighbour(address));
    }
    check_sources(prefixes, sources);
  }
}

TEST_F(BlockedSourcesTest, HandlesTheEndsOfEachFamily) {
  std::vector<Address> sources;
  for (const char* text : {"0.0.0.0", "0.0.0.1", "127.255.255.255", "128.0.0.0", "255.255.255.254",
                           "255.255.255.255", "::", "::1", "::1:0:0:0", "7fff::1", "8000::", "fffe::1"})
    sources.push_back(parse_address(text));
  const std::vector<const char*> texts = {
      "0.0.0.0/0", "0.0.0.0/1", "128.0.0.0/1", "0.0.0.0", "255.255.255.255",
      "::/0",      "::/1",      "8000::/1",    "::",      "::/64"};
  for (const char* first : texts) {
    for (const char* second : texts) check_sources({parse_prefix(first), parse_prefix(second)}, sources);
  }
}

TEST_F(BlockedSourcesTest, DropsSynsInEveryModeAndPassesAllElse) {
  const Segment syn = draw_syn(parse_address("198.18.0.1"));
  const Segment completion = complete_handshake(keys_.keys[0], syn);
  ASSERT_EQ(process_segment(completion), Outcome::kSegment);  // makes the source proven, and the SYN known
  block_prefixes({parse_prefix("198.18.0.0/24"), parse_prefix("2001:db8:1::/48")});
  Segment other_port = syn;
  other_port.flow.destination_port = 22;
  const std::vector<Segment> segments = {syn, draw_syn(parse_address("2001:db8:1::5")), completion,
                                         Segment{.flow = syn.flow, .flags = kRst}, other_port};
  const std::vector<Outcome> expected = {Outcome::kBlockedSource, Outcome::kBlockedSource, Outcome::kSegment,
                                         Outcome::kSegment, Outcome::kOtherTraffic};
  for (const FilterPolicy& policy : {FilterPolicy{}, {.standby_rate = 1000}, {.max_reply_rate = 1}}) {
    policy.apply_limits(*state_);
    for (const uint32_t overflow_count : {0, 1}) {
      queue_.overflow_count = overflow_count;
      EXPECT_EQ(process_segments(segments), expected);
    }
  }
  keys_.count = 0;
  EXPECT_EQ(process_segments(segments), expected);
  EXPECT_EQ(count_packets(Outcome::kBlockedSource), 14);

  updates_.store_value({});
  EXPECT_EQ(process_segment(syn), Outcome::kNoKeyring);
}

TEST_F(BlockedSourcesTest, AppliesToSynsThatTheirRepliesHaveOverwritten) {
  // Computed words, since no SYN that may be known is overwritten.
  for (uint64_t index = 0; index < std::size(state_->known_syns.buckets); ++index)
    state_->insert_known_syn(index << (64 - KnownSyns::kBucketBitCount) | KnownSyns::kMaxRepeatCount);
  filter_.allow_in_place_replies();
  for (const bool is_ipv4 : {true, false}) {
    std::vector<Segment> syns;
    std::vector<Prefix> prefixes;
    std::vector<Outcome> expected;
    for (uint32_t index = 0; index < 300; ++index) {
      const Segment& syn = syns.emplace_back(generator_.draw_syn(is_ipv4));
      if (index % 3 == 0) prefixes.push_back({syn.flow.source, 128});
      expected.push_back(index % 3 == 0 ? Outcome::kBlockedSource : Outcome::kSynAnswered);
    }
    block_prefixes(prefixes);
    EXPECT_EQ(process_segments(syns), expected);
  }
}

}  // namespace
}  // namespace syntick::test
