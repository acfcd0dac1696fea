// A randomized model of servers that open one tuple in turn, with skewed clocks, late feeds and restarts.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <random>
#include <vector>

#include "directory/claims.hpp"
#include "directory/local_sessions.hpp"

namespace syntick::directory {
namespace {

constexpr int kServerCount = 4;
constexpr int64_t kTickMs = 100;
constexpr int64_t kMaxTimeErrorMs = 20;  // by which a peer's converted time is late
constexpr int64_t kUnixOffsetMs = 1'800'000'000'000;

class Model {
 public:
  Model(const Flow& flow, uint32_t seed) : flow_(flow), random_(seed) {
    for (Server& server : servers_) {
      server.id = draw_integer(1, 1000) * kServerCount + (&server - servers_.data());
      server.unix_offset_ms = kUnixOffsetMs + draw_value({0, 20, 2500}) * draw_integer(-100, 100) / 100;
      server.listing_interval_ms = draw_value({1000, 5000, 20'000});
      for (Feed& feed : server.feeds) feed.error_ms = draw_value({0, 3, kMaxTimeErrorMs});
    }
    for (int index = 0; index < kServerCount; ++index) start_process(index);
  }

  // Returns the server that every table must name, if the order of the openings can be known.
  std::optional<int> open_connections() {
    bool is_order_known = true;
    for (int64_t count = draw_integer(2, 6); count != 0; --count) {
      const int64_t gap_ms = draw_value({1, 10, 30, 300, 990, 1500, 4000});
      run_for(gap_ms, true);
      // The client's RST may be lost, which leaves an abandoned socket.
      if (live_index_ && draw_integer(0, 2) != 0) servers_[*live_index_].socket_time_ms.reset();
      live_index_ = draw_integer(0, kServerCount - 1);
      Server& server = servers_[*live_index_];
      server.socket_time_ms = now_ms_;
      server.openings.push_back(now_ms_);
      is_order_known = gap_ms > kMaxTimeErrorMs + 1;
    }
    run_for(5000, true);
    if (draw_integer(0, 3) == 0) {
      servers_[*live_index_].socket_time_ms.reset();
      return std::nullopt;
    }
    const auto has_socket = [](const Server& server) { return server.socket_time_ms.has_value(); };
    return is_order_known || std::ranges::count_if(servers_, has_socket) == 1 ? live_index_ : std::nullopt;
  }

  void run_for(int64_t duration_ms, bool has_faults) {
    for (const int64_t end_ms = now_ms_ + duration_ms; now_ms_ < end_ms;) {
      now_ms_ = std::min(end_ms, (now_ms_ / kTickMs + 1) * kTickMs);
      for (int index = 0; index < kServerCount && now_ms_ % kTickMs == 0; ++index)
        run_tick(index, has_faults);
    }
  }

  // The server that the table of server `index` names.
  int find_server(int index) const {
    const Owner owner = servers_[index].table->find_owner(flow_);
    return owner == kSelf ? index : static_cast<int>(owner - kFirstPeer);
  }
  int get_claim_count() const { return claim_count_; }

 private:
  struct Feed {
    std::deque<Claim> claims;
    int64_t error_ms = 0;
    int64_t resume_time_ms = 0;
  };
  struct Server {
    ServerId id = 0;
    int64_t unix_offset_ms = 0;
    int64_t listing_interval_ms = 0;
    int64_t listing_time_ms = 0;
    int64_t restart_time_ms = 0;
    std::optional<int64_t> socket_time_ms;
    std::vector<int64_t> openings;  // the ring buffer
    std::vector<Bucket> buckets = std::vector<Bucket>(kBucketsPerPage);
    std::optional<SessionTable> table;
    std::optional<LocalSessions> sessions;  // nothing while the process is down
    std::array<Feed, kServerCount> feeds;   // by publisher
  };

  int64_t draw_integer(int64_t minimum, int64_t maximum) {
    return minimum + static_cast<int64_t>(random_() % (maximum - minimum + 1));
  }
  int64_t draw_value(const std::vector<int64_t>& values) { return values[random_() % values.size()]; }

  void start_process(int index) {
    Server& server = servers_[index];
    server.table.emplace(server.buckets, kHashKey, [&] { return now_ms_ + server.unix_offset_ms; });
    server.sessions.emplace(*server.table, kHashKey).set_unix_offset_ms(server.unix_offset_ms);
    server.listing_time_ms = now_ms_ + draw_integer(0, 300);
    server.table->set_server_id(kSelf, server.id);
    for (int peer = 0; peer < kServerCount; ++peer) {
      server.table->set_server_id(kFirstPeer + peer, servers_[peer].id);
      if (peer == index || !servers_[peer].sessions) continue;
      const std::vector<Claim> snapshot = servers_[peer].sessions->list_claims();
      server.feeds[peer].claims.insert(server.feeds[peer].claims.end(), snapshot.begin(), snapshot.end());
    }
    // The first listing closes an inherited claim without a socket, here and through the next snapshot.
    const std::optional<StoredClaim> stored = server.table->find_claim(flow_);
    if (stored && stored->owner == kSelf && !server.socket_time_ms)
      publish_claim(index, {flow_, true, 0, stored->rank});
  }

  void publish_claim(int index, const Claim& claim) {
    ++claim_count_;
    for (Server& server : servers_) server.feeds[index].claims.push_back(claim);
  }

  void run_tick(int index, bool has_faults) {
    Server& server = servers_[index];
    if (!server.sessions) {
      if (now_ms_ < server.restart_time_ms) return;
      start_process(index);
    }
    for (const int64_t time_ms : std::exchange(server.openings, {}))
      server.sessions->record_opening(flow_, time_ms);
    for (int peer = 0; peer < kServerCount; ++peer) {
      Feed& feed = server.feeds[peer];
      if (has_faults && draw_integer(0, 9) == 0)
        feed.resume_time_ms = now_ms_ + draw_value({200, 1500, 25'000});
      for (; now_ms_ >= feed.resume_time_ms && !feed.claims.empty(); feed.claims.pop_front())
        if (peer != index) read_claim(index, peer, feed.claims.front(), feed.error_ms);
    }
    if (has_faults && draw_integer(0, 99) == 0) {
      // The peers learn of its unpublished claims only from the next process.
      server.sessions.reset();
      server.restart_time_ms = now_ms_ + draw_value({100, 1000, 25'000});
      return;
    }
    if (now_ms_ >= server.listing_time_ms) {
      server.listing_time_ms = now_ms_ + server.listing_interval_ms;
      std::vector<Claim> connections;
      if (server.socket_time_ms) connections.push_back({flow_, false, *server.socket_time_ms, 0});
      server.sessions->apply_listing(connections, now_ms_, INT32_MAX);
    }
    server.sessions->outrank_rivals();
    for (const Claim& claim : server.sessions->take_changes()) publish_claim(index, claim);
  }

  void read_claim(int index, int peer, Claim claim, int64_t error_ms) {
    Server& server = servers_[index];
    claim.open_time_ms += error_ms;
    server.table->store_claims(kFirstPeer + peer, {&claim, 1});
    if (claim.is_closed || find_server(index) != index) return;
    // Otherwise this server would reset the peer's session.
    const uint64_t fingerprint = compute_fingerprint(kHashKey, flow_);
    EXPECT_NE(*find_entry(server.buckets[fingerprint % kBucketsPerPage], fingerprint) & kContestedFlag, 0);
  }

  Flow flow_;
  std::mt19937 random_;
  std::array<Server, kServerCount> servers_;
  int64_t now_ms_ = 100'000;
  std::optional<int> live_index_;
  int claim_count_ = 0;
};

TEST(ClaimOrderTest, EveryTableNamesTheServerOfTheLastOpening) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    Model model(make_flow(seed % 2 * 3), seed);
    const std::optional<int> expected_index = model.open_connections();
    model.run_for(120'000, false);
    const int claim_count = model.get_claim_count();
    model.run_for(21'000, false);
    ASSERT_EQ(model.get_claim_count(), claim_count);
    for (int index = 0; index < kServerCount; ++index)
      ASSERT_EQ(model.find_server(index), expected_index.value_or(model.find_server(0))) << index;
  }
}

}  // namespace
}  // namespace syntick::directory
