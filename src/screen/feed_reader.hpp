// Keeps a filter's tables current from the servers' feeds. One thread uses it, and nothing blocks.
#pragma once

#include <string>

#include "directory/subscriber.hpp"
#include "screen/screening_state.hpp"
#include "screen/server_set.hpp"

namespace syntick {

struct FeedReport {
  uint64_t entry_count = 0;
  uint64_t capacity = 0;
  size_t server_count = 0;
  std::vector<std::string> unlisted_servers;
  std::vector<std::string> problems;
};

class FeedReader {
 public:
  // For how long a session's entry stays after its end. That covers TIME_WAIT and a held completion, and
  // gives a lost session its reset.
  static constexpr int64_t kRetentionMs = 180'000;

  // Both must outlive the reader.
  FeedReader(ScreeningState& state, ScreeningTables& tables);

  // Returns false if no socket was ready.
  bool handle_sockets() { return subscriber_.handle_sockets(); }
  // Call it ten times a second. Empty `keys` keep the previous ones.
  void update_state(std::span<const Endpoint> configured, std::span<const BaseKey> keys, int64_t now_ms);
  FeedReport make_report() const;

 private:
  void handle_message(directory::Owner owner, std::vector<Endpoint>& peers);
  void handle_message(directory::Owner owner, const std::vector<directory::LinuxHandshake>& handshakes);
  void update_servers(int64_t now_ms);

  ScreeningState& state_;
  ScreeningTables& tables_;
  directory::SessionTable table_;
  directory::TlsContext tls_;
  directory::FeedSubscriber subscriber_{tls_, table_};
  std::vector<BaseKey> keys_;
  std::vector<Endpoint> configured_;
  std::map<directory::Owner, std::vector<Endpoint>> peer_lists_;
  std::vector<directory::PeerState> peer_states_;  // from which `servers_` was selected
  bool has_new_list_ = false;
  std::vector<Endpoint> servers_;
  size_t next_page_index_ = 0;
};

}  // namespace syntick
