// A publisher and a subscriber on the loopback device, with a simulated clock.
#include <gmock/gmock.h>

#include <csignal>

#include "base/clock.hpp"
#include "directory/claims.hpp"
#include "directory/publisher.hpp"
#include "directory/subscriber.hpp"

namespace syntick::directory {
namespace {

using testing::HasSubstr;

// Copies one connection at a time between two endpoints, and records both directions.
struct Relay {
  void copy_bytes() {
    if (FileDescriptor socket(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)); socket.is_open()) {
      sockets[0] = std::move(socket);
      sockets[1] = target ? start_connection(*target) : FileDescriptor();
      if (!target) send(sockets[0].get(), records[1].data(), records[1].size(), MSG_NOSIGNAL);
    }
    for (size_t side = 0; target && side < 2; ++side) {
      uint8_t buffer[4096];
      const ssize_t size = recv(sockets[side].get(), buffer, sizeof(buffer), 0);
      if (size <= 0) continue;
      send(sockets[1 - side].get(), buffer, size, MSG_NOSIGNAL);
      records[side].insert(records[side].end(), buffer, buffer + size);
    }
  }

  FileDescriptor listener = open_listener(parse_endpoint("127.0.0.1:0"));
  std::optional<Endpoint> target;  // without one, it replays the publisher's bytes
  FileDescriptor sockets[2];
  Bytes records[2];
};

class FeedTest : public testing::Test {
 protected:
  FeedTest() {
    std::signal(SIGPIPE, SIG_IGN);
    publisher_tls.set_keys({&old_key, 1});
    subscriber_tls.set_keys({&old_key, 1});
    FileDescriptor listener = open_listener(parse_endpoint("127.0.0.1:0"));
    endpoint = get_local_endpoint(listener.get());
    publisher.set_listener(std::move(listener));
    table.set_retention_ms(1000);
    subscriber.set_peers({&endpoint, 1}, now_ms);
  }

  const Peer& get_peer() const { return subscriber.get_peers().begin()->second; }

  void run_until(const std::function<bool()>& is_done) {
    for (int count = 0; count < 10'000 && !is_done(); ++count) {
      now_ms += 100;
      publisher.publish_changes(std::exchange(changes, {}), {now_ms + clock_offset_ms, true});
      subscriber.maintain_peers(now_ms);
      for (int step = 0; step < 3; ++step) {
        while (int{publisher.handle_sockets(now_ms + clock_offset_ms)} + int{subscriber.handle_sockets()} !=
               0) {
        }
        relay.copy_bytes();
        sleep_ms(1);
      }
    }
    ASSERT_TRUE(is_done()) << get_peer().error;
  }
  void run_until_current() {
    const int64_t start_ms = now_ms;
    run_until([&] { return subscriber.get_complete_until_ms(now_ms) > start_ms + 200; });
  }
  void run_until_error(const char* text) {
    run_until([&] { return get_peer().error.find(text) != std::string::npos; });
  }

  int64_t clock_offset_ms = 7'000'000;  // of the publisher
  const BaseKey old_key{generate_secret()};
  const BaseKey new_key{generate_secret()};
  int64_t now_ms = 100'000;
  std::vector<Claim> snapshot = make_claims(0, 10, 0);
  std::vector<Claim> changes;
  TlsContext publisher_tls, subscriber_tls;
  Endpoint endpoint{};
  Relay relay;
  std::vector<Bucket> buckets = std::vector<Bucket>(1 << 16);
  SessionTable table{buckets, {1, 2}, [this] { return now_ms + clock_offset_ms; }};
  FeedPublisher publisher{publisher_tls, [this] { return snapshot; }};
  FeedSubscriber subscriber{subscriber_tls, table, [this] { return now_ms; }};
};

TEST_F(FeedTest, DeliversALargeSnapshotBeforeItIsCompleteAndThenChanges) {
  snapshot = make_claims(0, 300'000, 0);
  EXPECT_EQ(subscriber.get_complete_until_ms(now_ms), 0);
  run_until([&] { return subscriber.get_complete_until_ms(now_ms) != 0; });
  EXPECT_EQ(table.get_entry_count(kFirstPeer), snapshot.size());
  changes = {make_claims(0, 1, 0, true)[0], make_claims(300'000, 1, now_ms + clock_offset_ms)[0]};
  run_until_current();
  EXPECT_EQ(table.find_owner(make_flow(0)), kNoOwner);
  EXPECT_EQ(table.find_owner(make_flow(300'000)), kFirstPeer);
  EXPECT_LT(subscriber.get_complete_until_ms(now_ms), now_ms);
}

TEST_F(FeedTest, BecomesCurrentAgainAfterThePublishersClockHasPaused) {
  run_until_current();
  clock_offset_ms -= 3000;
  run_until([&] { return get_peer().state == PeerState::kStale; });
  const int64_t start_ms = now_ms;
  run_until([&] { return get_peer().state == PeerState::kCurrent; });
  EXPECT_LT(now_ms - start_ms, 60'000);
}

TEST_F(FeedTest, IsNeverCompleteWithAFullTable) {
  snapshot = make_claims(0, 540'000, 0);
  run_until([&] { return get_peer().is_accepting; });
  EXPECT_THAT(get_peer().error, HasSubstr("raise directory_size_mib"));
  EXPECT_EQ(subscriber.get_complete_until_ms(now_ms), 0);
}

TEST_F(FeedTest, SurvivesEachStepOfARotationOnEitherNodeFirst) {
  const std::vector<BaseKey> steps[] = {{old_key, new_key}, {new_key, old_key}, {new_key},
                                        {new_key, old_key}, {old_key, new_key}, {old_key}};
  for (size_t index = 0; index < std::size(steps); ++index) {
    for (const bool is_first : {true, false}) {
      (is_first == (index < 3) ? publisher_tls : subscriber_tls).set_keys(steps[index]);
      run_until_current();
      EXPECT_EQ(table.get_entry_count(kFirstPeer), snapshot.size());
    }
  }
}

TEST_F(FeedTest, EndsForASubscriberWithARetiredKey) {
  run_until_current();
  publisher_tls.set_keys({&new_key, 1});
  changes = make_claims(100, 1, now_ms + clock_offset_ms);
  run_until_error("same keyring");
  EXPECT_EQ(table.find_owner(make_flow(100)), kNoOwner);
  EXPECT_EQ(table.get_entry_count(kFirstPeer), snapshot.size());
  EXPECT_GT(publisher.get_refusal_count(), 0);
}

TEST_F(FeedTest, RefusesARelayedFeedAndAReplayedOne) {
  relay.target = endpoint;
  const Endpoint relay_endpoint = get_local_endpoint(relay.listener.get());
  subscriber.set_peers({&relay_endpoint, 1}, now_ms);
  run_until_error("the feed is that of");
  ASSERT_GT(relay.records[1].size(), 1600);
  const uint8_t service_address[] = {192, 0, 2, 1};
  EXPECT_TRUE(std::ranges::search(relay.records[1], service_address).empty());
  relay.target.reset();
  run_until_error("TLS failed");
  EXPECT_EQ(table.get_entry_count(kFirstPeer), 0);
}

TEST_F(FeedTest, SendsNoFeedForAReplayedSubscription) {
  relay.target = endpoint;
  const Endpoint relay_endpoint = get_local_endpoint(relay.listener.get());
  subscriber.set_peers({&relay_endpoint, 1}, now_ms);
  run_until_error("the feed is that of");
  subscriber_tls.set_keys({});
  const uint64_t refusal_count = publisher.get_refusal_count();
  const FileDescriptor socket = start_connection(endpoint);
  run_until(
      [&] { return send(socket.get(), relay.records[0].data(), relay.records[0].size(), MSG_NOSIGNAL) > 0; });
  const int64_t start_ms = now_ms;
  run_until([&] { return publisher.get_refusal_count() > refusal_count; });
  EXPECT_LT(now_ms - start_ms, 10'000) << "it was refused only by the timeout";
}

TEST_F(FeedTest, APeerThatRefusesConnectionsKeepsItsSessions) {
  subscriber.set_owner_timeout_ms(1000);
  run_until_current();
  publisher.set_listener({});
  publisher.set_identity(1, {3, 4});
  const int64_t start_ms = now_ms;
  run_until([&] { return now_ms > start_ms + 10'000; });
  EXPECT_TRUE(get_peer().has_refused);
  EXPECT_EQ(get_peer().state, PeerState::kStale);
  EXPECT_LE(subscriber.get_complete_until_ms(now_ms), start_ms);
  EXPECT_EQ(table.get_entry_count(kFirstPeer), snapshot.size());
}

}  // namespace
}  // namespace syntick::directory
