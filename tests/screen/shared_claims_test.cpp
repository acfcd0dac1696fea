// A filter's use of the session table and of the feeds' messages.
#include <gmock/gmock.h>

#include "base/endpoint.hpp"
#include "directory/messages.hpp"
#include "directory/session_table.hpp"

namespace syntick::directory {
namespace {

constexpr int64_t kSharedRetentionMs = 180'000;
constexpr int64_t kHourMs = 3'600'000;

class SharedClaimsTest : public testing::Test {
 protected:
  SharedClaimsTest() {
    table_.keep_all_owners();
    table_.set_retention_ms(kSharedRetentionMs);
  }

  bool store_claim(Owner owner, bool is_closed, int64_t open_time_ms = 0) {
    const Claim claim{flow_, is_closed, open_time_ms, static_cast<uint32_t>(open_time_ms / 1000)};
    return table_.store_claims(owner, {&claim, 1});
  }

  bool has_flow_after(int64_t duration_ms) {
    now_ms_ += duration_ms;
    table_.sweep_part(1);
    return table_.find_owner(flow_) != kNoOwner;
  }

  std::vector<Bucket> buckets_{kBucketsPerPage};
  int64_t now_ms_ = 100 * kHourMs;
  SessionTable table_{buckets_, {1, 2}, [this] { return now_ms_; }};
  Flow flow_{parse_address("198.18.0.1"), parse_address("192.0.2.1"), 40'000, 443};
};

TEST_F(SharedClaimsTest, AnIdleSessionStaysForDaysAndForTheRetentionAfterItsEnd) {
  store_claim(kFirstPeer, false);
  for (int hour = 0; hour < 200; ++hour) ASSERT_TRUE(has_flow_after(kHourMs));
  store_claim(kFirstPeer, true);
  EXPECT_TRUE(has_flow_after(kSharedRetentionMs));
  EXPECT_FALSE(has_flow_after(3000));
}

TEST_F(SharedClaimsTest, ARebootedServersSessionStaysForTheRetention) {
  store_claim(kFirstPeer, false);
  now_ms_ += kHourMs;
  for (int count = 0; count < 2; ++count) {
    table_.request_snapshot(kFirstPeer);
    table_.apply_requests();
    table_.finish_snapshot(kFirstPeer);
    table_.apply_requests();
    EXPECT_TRUE(has_flow_after(kSharedRetentionMs / 2));
  }
  EXPECT_FALSE(has_flow_after(3000));
}

TEST_F(SharedClaimsTest, TheEndOfAnAbandonedSessionKeepsItsSuccessorInAnyOrder) {
  std::vector order = {0, 1, 2};
  do {
    ++flow_.source_port;
    for (const int step : order) store_claim(kFirstPeer + (step == 0), step == 2, step == 0 ? 0 : now_ms_);
    EXPECT_TRUE(has_flow_after(kHourMs));
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(SharedClaimsTest, OneTupleOnEveryServerFillsNoBucket) {
  for (Owner owner = kFirstPeer; owner < 100; ++owner) ASSERT_TRUE(store_claim(owner, false));
}

TEST(FilterMessagesTest, TheLargestPeerListAndManyHandshakesArriveUnchanged) {
  std::vector<Endpoint> peers(kOwnerCount - kFirstPeer, parse_endpoint("[2001:db8::1]:9768"));
  peers[1] = parse_endpoint("198.18.1.1:1");
  std::vector<LinuxHandshake> handshakes(
      1000, {{parse_address("2001:db8::9"), parse_address("2001:db8::1"), 1, 2}, 3});
  handshakes[1] = {{parse_address("198.18.0.1"), parse_address("192.0.2.1"), 4, 5}, UINT32_MAX};
  Bytes bytes;
  append_hello(bytes, {});
  append_peer_list(bytes, peers);
  append_handshakes(bytes, handshakes);
  FeedParser parser;
  parser.add_input(bytes);
  parser.take_message();
  EXPECT_TRUE(parser.take_message() == Message(FilterMessage(peers)));
  std::vector<LinuxHandshake> received;
  while (const std::optional<Message> message = parser.take_message()) {
    const auto& part = std::get<std::vector<LinuxHandshake>>(std::get<FilterMessage>(*message));
    received.insert(received.end(), part.begin(), part.end());
  }
  EXPECT_TRUE(received == handshakes);
}

}  // namespace
}  // namespace syntick::directory
