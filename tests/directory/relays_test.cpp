#include "directory/relays.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <cmath>
#include <csignal>
#include <deque>
#include <numeric>
#include <random>

#include "base/clock.hpp"
#include "directory/claims.hpp"
#include "directory/publisher.hpp"
#include "directory/subscriber.hpp"

namespace syntick::directory {
namespace {

// Server `own_index` of `count` numbers the others from kFirstPeer.
RelayGroups make_groups(uint32_t count, uint32_t own_index) {
  std::vector<Owner> owners(count);
  std::iota(owners.begin(), owners.end(), kFirstPeer);
  owners[own_index] = kSelf;
  return RelayGroups(owners);
}

TEST(RelayGroupsTest, ASmallFleetHasNoRelay) {
  EXPECT_TRUE(make_groups(7, 6).select_relays(~OwnerSet(), false).relays.none());
}

TEST(RelayGroupsTest, EachServerSendsAndReadsMessagesByTheRootOfTheFleetsSize) {
  for (const uint32_t count : {8, 9, 17, 60, 121, 600, 1022}) {
    std::vector<uint32_t> reader_counts(count);
    for (uint32_t index = 0; index < count; ++index) {
      const RelayChoice choice = make_groups(count, index).select_relays(~OwnerSet(), false);
      EXPECT_LE(choice.relays.count() + count - choice.paused.count(), 3.5 * std::sqrt(count)) << count;
      for (uint32_t relay = 0; relay < count; ++relay)
        reader_counts[relay] += choice.relays[kFirstPeer + relay];
    }
    EXPECT_LE(std::ranges::max(reader_counts), 3 * std::sqrt(count)) << count;
  }
}

TEST(RelayGroupsTest, SkipsMembersThatAreNotCurrent) {
  const RelayGroups groups = make_groups(16, 4);
  OwnerSet current = ~OwnerSet();
  current[kFirstPeer] = current[kFirstPeer + 8] = false;
  const RelayChoice choice = groups.select_relays(current, false);
  EXPECT_EQ(choice.relays, OwnerSet().set(kFirstPeer + 1).set(kFirstPeer + 9));
  EXPECT_EQ(choice.leader, kFirstPeer + 1);
  EXPECT_EQ(groups.select_relays(current, true).relays, OwnerSet().set(kFirstPeer + 9));
  EXPECT_TRUE(groups.select_relays({}, false).relays.none());
}

// Servers on the loopback device, with a simulated clock. Each opens one session in every interval.
class RelayedFleetTest : public testing::Test {
 protected:
  static constexpr uint32_t kServerCount = 12;  // two groups, each with two relays

  struct Server {
    Server(RelayedFleetTest& test, uint32_t index)
        : tls(test.tls),
          endpoint(parse_endpoint(fmt::format("127.0.0.{}:0", index + 1))),
          subscriber(tls, table, [&test] { return test.now_ms; }) {
      start_publisher();
    }

    void start_publisher() {
      publisher.emplace(tls, [this] {
        ++snapshot_count;
        return claims;
      });
      FileDescriptor listener = open_listener(endpoint);
      endpoint = get_local_endpoint(listener.get());
      publisher->set_listener(std::move(listener));
      subscriber.enable_relays(publisher->get_relay_queue(), endpoint);
    }

    const TlsContext& tls;
    Endpoint endpoint;
    std::vector<Claim> claims;
    uint32_t snapshot_count = 0;
    bool is_stopped = false;
    std::vector<Bucket> buckets = std::vector<Bucket>(1 << 14);
    SessionTable table{buckets, {1, 2}};
    std::optional<FeedPublisher> publisher;
    FeedSubscriber subscriber;
  };

  RelayedFleetTest() {
    std::signal(SIGPIPE, SIG_IGN);
    const BaseKey key{generate_secret()};
    tls.set_keys({&key, 1});
    for (uint32_t index = 0; index < kServerCount; ++index) servers.emplace_back(*this, index);
    for (Server& server : servers) set_peers(server, 0);
  }

  void set_peers(Server& server, uint32_t first_index) {
    std::vector<Endpoint> endpoints;
    for (uint32_t index = first_index; index < kServerCount; ++index) {
      if (&servers[index] != &server) endpoints.push_back(servers[index].endpoint);
    }
    server.subscriber.set_peers(endpoints, now_ms);
  }

  void run_interval() {
    for (Server& server : servers) {
      if (server.is_stopped) continue;
      server.claims.push_back(make_claims(flow_count++, 1, now_ms)[0]);
      server.publisher->publish_changes({&server.claims.back(), 1}, {now_ms, true});
      server.subscriber.maintain_peers(now_ms);
    }
    for (int step = 0; step < 4; ++step, now_ms += 25) {
      for (Server& server : servers) {
        while (!server.is_stopped &&
               int{server.subscriber.handle_sockets()} + int{server.publisher->handle_sockets(now_ms)} != 0) {
        }
        if (!server.is_stopped) server.publisher->send_due_bundle(now_ms);
      }
    }
    sleep_ms(1);
    for (const Server& server : servers) check_table(server);
  }

  // Each peer's sessions are in the table exactly once, up to the time for which its feed counts as complete.
  void check_table(const Server& reader) const {
    for (const auto& [owner, peer] : reader.subscriber.get_peers()) {
      const Server& source = *std::ranges::find(servers, peer.endpoint, &Server::endpoint);
      const uint64_t count = reader.table.get_entry_count(owner);
      ASSERT_LE(count, source.claims.size());
      if (count != 0) {
        ASSERT_EQ(reader.table.find_owner(source.claims[count - 1].flow), owner) << "a claim was skipped";
      }
      if (count < source.claims.size()) {
        ASSERT_GE(source.claims[count].open_time_ms, peer.complete_until_ms);
      }
    }
  }

  // Until the running servers have each other's sessions, and read `min_relayed_count` feeds from relays.
  void run_until_settled(uint32_t min_relayed_count, int64_t max_lag_ms = 250) {
    const int64_t start_ms = now_ms;
    int settled_count = 0;  // of intervals in a row; a polled feed lags further in some
    for (int count = 0; count < 5000 && !HasFailure(); ++count) {
      run_interval();
      uint32_t relayed_count = 0;
      bool is_current = true;
      for (const Server& reader : servers) {
        for (const auto& [owner, peer] : reader.subscriber.get_peers()) {
          if (reader.is_stopped || std::ranges::find(servers, peer.endpoint, &Server::endpoint)->is_stopped)
            continue;
          relayed_count += peer.is_relayed;
          is_current &= peer.complete_until_ms > std::max(start_ms + 2000, now_ms - max_lag_ms);
        }
      }
      settled_count = is_current && relayed_count >= min_relayed_count ? settled_count + 1 : 0;
      if (settled_count == 10) return;
    }
    FAIL() << "the feeds have not settled";
  }

  uint32_t count_snapshots() const {
    uint32_t count = 0;
    for (const Server& server : servers) count += server.snapshot_count;
    return count;
  }

  // The four relays read the five others of their groups directly.
  static constexpr uint32_t kRelayedCount = kServerCount * (kServerCount - 1) - 4 * 5;
  int64_t now_ms = 100'000;
  uint32_t flow_count = 0;
  TlsContext tls;
  std::deque<Server> servers;
};

TEST_F(RelayedFleetTest, FeedsOutliveTheirRelaysWithoutASnapshot) {
  run_until_settled(kRelayedCount);
  while (now_ms < 115'000) run_interval();  // a new subscriber would no longer share the first snapshot
  const uint32_t snapshot_count = count_snapshots();
  servers[0].is_stopped = servers[1].is_stopped = true;
  run_until_settled(10 * 9 - 3 - 2 * 5);
  EXPECT_EQ(count_snapshots(), snapshot_count);
  servers[0].is_stopped = servers[1].is_stopped = false;
  run_until_settled(kRelayedCount);
}

TEST_F(RelayedFleetTest, AReaderThatHasMissedMoreThanThePublisherKeepsGetsASnapshot) {
  run_until_settled(kRelayedCount);
  servers[0].is_stopped = servers[8].is_stopped = true;  // a relay, and one of its readers
  while (now_ms < 125'000) run_interval();
  const uint32_t snapshot_count = count_snapshots();
  servers[8].is_stopped = false;
  run_until_settled(11 * 10 - 4 * 5);
  EXPECT_GT(count_snapshots(), snapshot_count);
}

TEST_F(RelayedFleetTest, ServersWithDifferentListsReadEveryFeed) {
  for (uint32_t index = 0; index < kServerCount; ++index) set_peers(servers[index], index % 4);
  run_until_settled(1, 600);
}

TEST_F(RelayedFleetTest, NoClaimIsSkippedWhileServersStopAndRestart) {
  std::mt19937 random(1);
  for (int count = 0; count < 400 && !HasFailure(); ++count) {
    Server& server = servers[random() % kServerCount];
    if (server.is_stopped || random() % 4 == 0) server.is_stopped = !server.is_stopped;
    if (random() % 20 == 0) server.start_publisher();
    run_interval();
  }
  for (Server& server : servers) server.is_stopped = false;
  run_until_settled(kRelayedCount);
}

TEST_F(RelayedFleetTest, AServerBacksOffFromManyRefusingPeersUntilTheyConnectToIt) {
  std::vector<FileDescriptor> sockets;  // they refuse until they listen
  std::vector<Endpoint> endpoints;
  for (uint32_t index = 0; index < 300; ++index) {
    const SocketAddress address(parse_endpoint(fmt::format("127.1.{}.{}:0", index / 100, index % 100 + 1)));
    sockets.emplace_back(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(bind(sockets.back().get(), address.get(), address.get_size()), 0);
    endpoints.push_back(get_local_endpoint(sockets.back().get()));
  }
  Server& server = servers[0];
  server.subscriber.set_peers(endpoints, now_ms);
  bool has_accepted = false;
  server.publisher->set_accept_handler([&](const Address& address) {
    server.subscriber.cancel_backoff(address);
    has_accepted = true;
  });
  const auto run_for = [&](int64_t duration_ms) {
    for (const int64_t end_ms = now_ms + duration_ms; now_ms < end_ms; now_ms += 100) {
      server.subscriber.maintain_peers(now_ms);
      sleep_ms(1);
      while (server.subscriber.handle_sockets()) {
      }
    }
  };
  const auto get_peer = [&](Owner index) { return server.subscriber.get_peers().at(kFirstPeer + index); };
  run_for(4000);  // the backoff is 10 s
  for (const int index : {0, 1}) ASSERT_EQ(listen(sockets[index].get(), 8), 0);

  const FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
  const SocketAddress source({endpoints[0].address, 0}), destination(server.endpoint);
  ASSERT_EQ(bind(client.get(), source.get(), source.get_size()), 0);
  ASSERT_EQ(connect(client.get(), destination.get(), destination.get_size()), 0);
  while (!has_accepted) server.publisher->handle_sockets(now_ms);
  run_for(3000);
  EXPECT_FALSE(get_peer(0).has_refused);
  EXPECT_TRUE(get_peer(1).has_refused);
  EXPECT_EQ(get_peer(1).state, PeerState::kStale) << "a peer must not count as silent during its backoff";

  run_for(8000);
  EXPECT_FALSE(get_peer(1).has_refused);
  EXPECT_EQ(get_peer(2).state, PeerState::kStale);
}

}  // namespace
}  // namespace syntick::directory
