// Settles two servers' claims on one tuple that are too close for the tables, which keep only seconds, and
// whose clocks differ by a feed's delay. Each table may then name another server. So one claimant renews its
// claim in a later second, which wins everywhere. Has no clock, socket or thread.
#pragma once

#include <cstdint>
#include <vector>

#include "directory/local_sessions.hpp"
#include "directory/session_table.hpp"

namespace syntick::directory {

class TieBreaker {
 public:
  // Takes the table's new ties, and renews in `sessions` the claims that are due.
  void settle_ties(SessionTable& table, LocalSessions& sessions, int64_t now_ms);

 private:
  struct Tie {
    Flow flow;
    int64_t time_ms;  // of the later claim
    int64_t discovery_time_ms;
    bool is_newer;  // this server's claim is certainly the later
  };

  // Returns true once the tie needs no more attention.
  static bool settle_tie(const Tie& tie, const SessionTable& table, LocalSessions& sessions, int64_t now_ms);

  std::vector<Tie> ties_;
};

}  // namespace syntick::directory
