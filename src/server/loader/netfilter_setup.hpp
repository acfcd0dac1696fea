// Adds to the host's netfilter what the steering program requests, and nothing else (docs/firewalls.md).
#pragma once

#include <bitset>
#include <functional>

#include "server/abi/state.hpp"
#include "server/loader/opening_tables.hpp"
#include "server/loader/syn_observer.hpp"

namespace syntick::server {

// For one thread.
class NetfilterSetup {
 public:
  // With `is_temporary`, all that it adds ends with this object.
  NetfilterSetup(const BpfObject& steering_object, SharedState& shared_state, bool is_temporary);

  // These enclose a check of the host. Without the process, the steering program trusts only the ruleset that
  // the last check has begun with.
  void begin_check();
  void finish_check(bool has_final_results);

  // Calls `try_opening`, which returns whether a self-test's completion has opened a connection, until it has
  // or every OpeningMethod has failed. The service's clients then use the method that worked.
  void test_opening(uint32_t service_index, const std::function<bool()>& try_opening);

 private:
  bool grant_requests();
  void follow_rule_changes();
  void read_legacy_rules();
  void note_deletion();

  SharedState& shared_state_;
  std::shared_ptr<FirewallState> state_;
  SynObserver observer_;
  OpeningTables tables_;
  NetlinkSocket notifications_;
  uint32_t generation_;
  int64_t start_ms_;
  int64_t deletion_ms_ = INT32_MIN;
  int64_t next_legacy_read_ms_ = 0;
  bool has_unread_rules_ = true;
  std::bitset<kMaxServices> is_retest_due_;  // of the method that the rules have refused
};

}  // namespace syntick::server
