// Plays all other servers of a fleet for one real server: each publishes a feed of synthetic sessions, and
// reads the real one's. Usage: bench-directory KEYRING SERVER SESSIONS_PER_PEER RATE_PER_PEER PEER...
#include <fmt/core.h>

#include <csignal>
#include <deque>
#include <numeric>

#include "base/capabilities.hpp"
#include "base/clock.hpp"
#include "base/text.hpp"
#include "directory/config.hpp"
#include "directory/publisher.hpp"
#include "keyring/file.hpp"

namespace syntick::directory {
namespace {

// The real server has the lowest address, so it is a relay, which is the dearest role. The peers follow.
constexpr Owner kServer = kFirstPeer;
constexpr int64_t kIntervalMs = 100;
constexpr int64_t kRetentionS = 210;
constexpr int64_t kLifetimeS =
    2;  // of a new session; the shorter it is, the more closed ones the table holds

struct Workload {
  int64_t session_count;
  int64_t rate;
  int64_t start_ms = get_monotonic_ms();
  int64_t start_unix_s = get_unix_time_ms() / 1000;
  Flow flows[2] = {{parse_address("241.0.0.0"), parse_address("192.0.2.1"), 0, 443},
                   {parse_address("2001:db8:c::"), parse_address("2001:db8::1"), 0, 443}};

  // New session `index` opens index / rate seconds after the start. The long ones precede all others.
  Claim make_claim(uint16_t peer_index, int64_t index, bool is_closed) const {
    Flow flow = flows[index % 4 == 0];
    flow.source.words[3] |= htonl(index & 0xff'ffff);
    flow.source_port = 1024 + peer_index;
    return {flow, is_closed, start_ms + index * 1000 / rate,
            static_cast<uint32_t>(start_unix_s + index / rate)};
  }
};

class SyntheticPeer {
 public:
  SyntheticPeer(const TlsContext& tls, const Workload& workload, uint16_t index, const Endpoint& endpoint,
                const RelayGroups& groups)
      : tls_(tls), workload_(workload), index_(index), groups_(groups), publisher_(tls, [this] {
          return list_claims();
        }) {
    publisher_.set_listener(open_listener(endpoint));
  }

  void handle_sockets(int64_t now_ms) {
    publisher_.handle_sockets(now_ms);
    publisher_.send_due_bundle(now_ms);
  }

  void relay_changes(const SyntheticPeer& member, int64_t now_ms) {
    if (&member != this && groups_.is_in_own_group(kServer + 1 + member.index_))
      member.publisher_.relay_changes(publisher_.get_relay_queue(), now_ms);
  }

  void run_interval(const Endpoint& server, int64_t now_ms) {
    std::vector<Claim> changes;
    for (; next_index_ < (now_ms - workload_.start_ms) * workload_.rate / 1000; ++next_index_) {
      changes.push_back(workload_.make_claim(index_, next_index_, false));
      changes.push_back(workload_.make_claim(index_, next_index_ - kLifetimeS * workload_.rate, true));
    }
    publisher_.publish_changes(changes, {now_ms, false});
    try {
      if (!stream_) stream_.emplace(tls_, start_connection(server), tls_.get_keys().front().fingerprint);
      for (uint8_t buffer[16384]; stream_->continue_handshake() && stream_->read_bytes(buffer) != 0;) {
        const RelayChoice choice = groups_.select_relays(~OwnerSet(), false);
        if (!std::exchange(has_request_, true))
          stream_->write_bytes(encode_request({choice.paused[kServer], choice.relays[kServer]}));
      }
    } catch (const FeedError&) {
      has_request_ = false;
      stream_.reset();  // the server has not started yet
    }
  }

 private:
  std::vector<Claim> list_claims() const {
    std::vector<Claim> claims;
    for (int64_t age = 1; age <= workload_.session_count; ++age)
      claims.push_back(workload_.make_claim(index_, -2 * kRetentionS * workload_.rate - age, false));
    for (int64_t age = 1; age <= kRetentionS * workload_.rate; ++age)
      claims.push_back(workload_.make_claim(index_, next_index_ - age, age > kLifetimeS * workload_.rate));
    return claims;
  }

  const TlsContext& tls_;
  const Workload& workload_;
  uint16_t index_;
  const RelayGroups groups_;
  FeedPublisher publisher_;
  bool has_request_ = false;
  std::optional<TlsStream> stream_;
  int64_t next_index_ = 0;
};

void run_peers(std::span<char*> arguments) {
  constexpr int64_t kMaxDurationMs = 3'600'000;
  TlsContext tls;
  tls.set_keys(read_keyring_file(arguments[0]).keys);
  const Endpoint server = parse_peer(arguments[1], true);
  const Workload workload{parse_integer(arguments[2], 0, 4'000'000), parse_integer(arguments[3], 1, 3000)};
  std::deque<SyntheticPeer> peers;
  std::vector<Owner> owners(arguments.size() - 3);
  for (const char* text : arguments.subspan(4)) {
    std::iota(owners.begin(), owners.end(), kServer);
    owners[peers.size() + 1] = kSelf;
    peers.emplace_back(tls, workload, peers.size(), parse_peer(text, true), RelayGroups(owners));
  }
  // A group publishes within a few milliseconds, and each at another time.
  for (int64_t time_ms = workload.start_ms; time_ms < workload.start_ms + kMaxDurationMs; ++time_ms) {
    sleep_ms(time_ms - get_monotonic_ms());
    for (size_t index = 0; index < peers.size(); ++index) {
      const int64_t phase_ms = (time_ms - get_group_index(index + 1, owners.size()) * 37) % kIntervalMs;
      if (phase_ms % 10 == 2) peers[index].handle_sockets(get_monotonic_ms());
      if (phase_ms != 0) continue;
      peers[index].run_interval(server, get_monotonic_ms());
      const int64_t now_ms = get_monotonic_ms();
      for (SyntheticPeer& relay : peers) relay.relay_changes(peers[index], now_ms);
    }
  }
}

}  // namespace
}  // namespace syntick::directory

int main(int count, char** arguments) try {
  if (count < 6)
    throw std::invalid_argument("expected KEYRING SERVER SESSIONS_PER_PEER RATE_PER_PEER PEER...");
  std::signal(SIGPIPE, SIG_IGN);
  syntick::raise_file_limit();
  syntick::directory::run_peers(std::span(arguments, count).subspan(1));
} catch (const std::exception& error) {
  fmt::print(stderr, "bench-directory: {}\n", error.what());
  return 1;
}
