#include "screen/feed_reader.hpp"

#include <fmt/core.h>

namespace syntick {

using directory::Owner;
using directory::PeerState;

namespace {

std::string describe_fault(const directory::Peer& peer) {
  if (peer.has_refused)
    return "it refuses connections; start `syntick server` there with `peer` set, or remove it from every "
           "list";
  std::string cause = peer.error.empty() ? "no message arrives" : peer.error;
  if (peer.state == PeerState::kStale) return cause;
  return cause +
         "; repair its link, or if it is down or has no route, remove it from `peer` on every server and "
         "filter";
}

}  // namespace

FeedReader::FeedReader(ScreeningState& state, ScreeningTables& tables)
    : state_(state), tables_(tables), table_(tables.sessions, tables.hash_key) {
  table_.keep_all_owners(
      [&tables](uint64_t fingerprint) { SessionSummary::add_fingerprint(tables.summary, fingerprint); });
  table_.set_retention_ms(kRetentionMs);
  subscriber_.set_filter_handler([this](Owner owner, directory::FilterMessage& message) {
    std::visit([&](auto& body) { handle_message(owner, body); }, message);
  });
}

void FeedReader::update_state(std::span<const Endpoint> configured, std::span<const BaseKey> keys,
                              int64_t now_ms) {
  constexpr uint32_t kSweepPartCount = 300;  // one pass in 30 s
  if (!keys.empty() && !std::ranges::equal(keys, keys_)) {
    keys_.assign(keys.begin(), keys.end());
    tls_.set_keys(keys);
  }
  if (!std::ranges::equal(configured, configured_)) {
    configured_.assign(configured.begin(), configured.end());
    has_new_list_ = true;
  }
  subscriber_.maintain_peers(now_ms);
  update_servers(now_ms);
  const bool has_all_servers = !configured.empty() && servers_.size() <= directory::kMaxPeerCount;
  int64_t complete_until_ms = has_all_servers ? now_ms : ScreeningState::kNever;
  for (const auto& [owner, peer] : subscriber_.get_peers()) {
    complete_until_ms = std::min(
        complete_until_ms, peer.complete_until_ms != 0 ? peer.complete_until_ms : ScreeningState::kNever);
  }
  state_.set_complete_until(complete_until_ms, now_ms);
  table_.sweep_part(kSweepPartCount);
  const size_t page_count = tables_.sessions.size() / directory::kBucketsPerPage;
  for (size_t count = page_count / kSweepPartCount + 1; count != 0; --count)
    SessionSummary::rebuild_page(tables_.summary, tables_.sessions, next_page_index_++ % page_count);
}

FeedReport FeedReader::make_report() const {
  FeedReport report;
  report.capacity = table_.get_capacity();
  report.server_count = servers_.size();
  if (report.server_count > directory::kMaxPeerCount)
    report.problems.push_back(
        fmt::format("the servers' lists name more than {} peers", directory::kMaxPeerCount));
  for (const Endpoint& endpoint : std::span(servers_).subspan(configured_.size()))
    report.unlisted_servers.push_back(format_endpoint(endpoint));
  for (const auto& [owner, peer] : subscriber_.get_peers()) {
    report.entry_count += table_.get_entry_count(owner);
    if (peer.state == PeerState::kCurrent) continue;
    report.problems.push_back(fmt::format("screening needs the feed of server {}: {}",
                                          format_endpoint(peer.endpoint), describe_fault(peer)));
  }
  return report;
}

void FeedReader::handle_message(Owner owner, std::vector<Endpoint>& peers) {
  peer_lists_[owner] = std::move(peers);
  has_new_list_ = true;
}

void FeedReader::handle_message(Owner /*owner*/, const std::vector<directory::LinuxHandshake>& handshakes) {
  const auto now_ns = static_cast<uint64_t>(get_monotonic_ns());
  for (const auto& [flow, sequence] : handshakes)
    tables_.get_handshakes().record_syn(directory::compute_fingerprint(tables_.hash_key, flow), sequence,
                                        now_ns);
}

// Only after a change, because 600 servers' lists have 360,000 entries.
void FeedReader::update_servers(int64_t now_ms) {
  std::vector<KnownServer> known;
  std::vector<PeerState> states;
  for (const auto& [owner, peer] : subscriber_.get_peers()) {
    known.push_back({peer.endpoint, peer.state, peer_lists_[owner]});
    states.push_back(peer.state);
  }
  if (!std::exchange(has_new_list_, false) && states == peer_states_) return;
  peer_states_ = std::move(states);
  const std::vector<Endpoint> old_endpoints = std::exchange(servers_, select_servers(configured_, known));
  if (old_endpoints == servers_) return;
  subscriber_.set_peers(
      std::span(servers_).first(std::min<size_t>(servers_.size(), directory::kMaxPeerCount)), now_ms);
  // A new server may have got a removed one's index.
  const auto& peers = subscriber_.get_peers();
  std::erase_if(peer_lists_,
                [&](const auto& item) { return !peers.contains(item.first) || !peers.at(item.first).hello; });
  has_new_list_ = true;
}

}  // namespace syntick
