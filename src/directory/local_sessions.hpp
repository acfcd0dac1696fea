// The claims of this server. Has no clock, socket or thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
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

  // Claims the flow again, open or closed as it is, as if it had opened at `time_ms`.
  void renew_claim(const Flow& flow, int64_t time_ms);

  bool is_open(const Flow& flow) const { return sessions_.contains(flow); }
  // Of the flow's last session. It searches the closed ones in linear time.
  std::optional<int64_t> find_open_time_ms(const Flow& flow) const;
  // True if the last listing had the flow, and began at `min_start_ms` or later.
  bool is_listed(const Flow& flow, int64_t min_start_ms) const;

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
  int64_t listing_start_ms_ = INT64_MIN;
};

}  // namespace syntick::directory
