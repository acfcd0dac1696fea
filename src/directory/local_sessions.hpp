// The claims of this server. Has no clock, socket or thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <vector>

#include "directory/claim.hpp"
#include "directory/table.hpp"

namespace syntick::directory {

class LocalSessions {
 public:
  explicit LocalSessions(const SipKey& hash_key) : sessions_(0, FlowHasher{hash_key}) {}

  // For a completion that this server has opened or holds.
  void record_opening(const Flow& flow, int64_t time_ms);
  // `connections` are those that a listing found which began at `start_ms`. Adds the ones that had no
  // completion here, closes the missing ones, and forgets the closed ones that are `retention_ms` old.
  void apply_listing(std::span<const Claim> connections, int64_t start_ms, int64_t retention_ms);

  // Repeats this server's claim on the flow if it is the newer. Tables keep only seconds, and then the last.
  void settle_tie(const Claim& peer_claim);

  // The closed ones come first, because their tuples may be open again.
  std::vector<Claim> list_claims() const;
  // Since the last call.
  std::vector<Claim> take_changes() { return std::exchange(changes_, {}); }

 private:
  struct FlowHasher {
    SipKey key;
    size_t operator()(const Flow& flow) const { return compute_fingerprint(key, flow); }
  };
  struct Session {
    int64_t open_time_ms : 56;
    int64_t miss_count : 8;  // of the listings in a row that lacked it
  };

  absl::flat_hash_map<Flow, Session, FlowHasher> sessions_;
  std::deque<Claim> closed_sessions_;  // in the order of their closing
  std::vector<Claim> changes_;
};

}  // namespace syntick::directory
