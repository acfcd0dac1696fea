#include <gtest/gtest.h>

#include <array>

#include "keyring/status_mac.hpp"
#include "node/sample_reporter.hpp"
#include "sample/batch_sampler.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

class SampleTest : public testing::Test {
 protected:
  SampleTest() {
    reporter_.set_services(kServices);
    sampler_.set_ring(reporter_.get_ring());
  }

  PacketView make_packet(const Segment& segment) {
    const std::vector<uint8_t> payload(segment.payload_size, 'x');
    std::vector<uint8_t>& bytes = packets_.emplace_back(kMaxHeadersSize + payload.size());
    return {bytes.data(), write_segment(segment, payload.data(), bytes.data())};
  }

  // Sends `batch` `count` times within one update interval, and returns the samples.
  std::vector<PacketSample> run_interval(std::span<const PacketView> batch, size_t count) {
    reporter_.update_interval(time_ms_ += SampleReporter::kUpdateIntervalMs);
    const uint64_t first_index = reporter_.get_ring().next_index.load();
    for (size_t index = 0; index < count; ++index) sampler_.sample_batch(batch, 0);
    return decode_samples(encode_samples(reporter_.read_samples(first_index))).samples;
  }

  SynGenerator generator_{1};
  SampleReporter reporter_;
  BatchSampler sampler_;
  std::vector<std::vector<uint8_t>> packets_;
  int64_t time_ms_ = 0;
};

TEST_F(SampleTest, TakesABoundedAndUnbiasedSampleAtEveryRate) {
  std::vector<PacketView> batch(32);
  for (size_t index = 0; index < batch.size(); ++index)
    batch[index] = make_packet(generator_.draw_syn(index % 4 != 0));
  for (const size_t batch_count : {500, 1'000'000, 500}) {
    SCOPED_TRACE(batch_count);
    EXPECT_LT(run_interval(batch, batch_count).size(), 1500U);
    for (int count = 0; count < 4; ++count) run_interval(batch, batch_count);
    const std::vector<PacketSample> samples = run_interval(batch, batch_count);
    EXPECT_GT(samples.size(), 100U);
    EXPECT_LT(samples.size(), 400U);
    std::array<double, 2> counts{};  // by is_ipv4
    for (const PacketSample& sample : samples) counts.at(sample.bytes[0] >> 4 == 4 ? 1 : 0) += sample.weight;
    EXPECT_NEAR(counts[0] / static_cast<double>(batch_count), 8, 1.5);
    EXPECT_NEAR(counts[1] / static_cast<double>(batch_count), 24, 1.5);
  }
}

TEST_F(SampleTest, ReportsNoPayloadAndNoPacketForAnotherAddress) {
  for (const bool is_ipv4 : {true, false}) {
    Segment segment = generator_.draw_syn(is_ipv4);
    segment.payload_size = 500;
    const PacketView packet = make_packet(segment);
    const std::vector<PacketSample> samples = run_interval({&packet, 1}, 1);
    ASSERT_EQ(samples.size(), 1U);
    std::array<uint8_t, SampleRecord::kMaxSize> expected{};
    std::copy_n(packet.data, packet.size - segment.payload_size, expected.begin());
    EXPECT_TRUE(std::ranges::equal(samples[0].bytes, expected));
    EXPECT_EQ(samples[0].header_size, packet.size - segment.payload_size);
    EXPECT_EQ(samples[0].packet_size, packet.size);

    segment.flow = segment.flow.get_reverse();
    const PacketView other = make_packet(segment);
    EXPECT_TRUE(run_interval({&other, 1}, 1).empty());
  }
}

TEST(EncryptedReply, OpensOnlyWithItsKeyNonceAndAddress) {
  const std::vector<StatusKey> keys = derive_status_keys(generate_keyring());
  const std::string reply = encrypt_reply(keys[0], {"01", "192.0.2.1:1", "headers"});
  EXPECT_EQ(reply.find("headers"), std::string::npos);
  EXPECT_NE(reply.substr(reply.size() - 7),
            encrypt_reply(keys[0], {"01", "192.0.2.1:1", "headers"}).substr(reply.size() - 7));
  EXPECT_EQ(decrypt_reply(keys, {"01", "192.0.2.1:1", reply}), "headers");
  EXPECT_FALSE(decrypt_reply(keys, {"02", "192.0.2.1:1", reply}));
  EXPECT_FALSE(decrypt_reply(keys, {"01", "192.0.2.2:1", reply}));
  EXPECT_FALSE(decrypt_reply(std::vector<StatusKey>(1), {"01", "192.0.2.1:1", reply}));
  for (size_t index = 0; index < reply.size(); ++index) {
    std::string changed = reply;
    changed[index] ^= 1;
    EXPECT_FALSE(decrypt_reply(keys, {"01", "192.0.2.1:1", changed}));
    EXPECT_FALSE(decrypt_reply(keys, {"01", "192.0.2.1:1", reply.substr(0, index)}));
  }
}

}  // namespace
}  // namespace syntick::test
