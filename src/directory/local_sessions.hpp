// The claims of this server, which it also stores in the table. Has no clock, socket or thread.
//
// Ranks make all tables prefer the same claim on a tuple, but come from wall clocks and keep only seconds. So
// a server that has the later session, and would lose, claims it again with a higher rank. A claim keeps its
// time of opening, so of two servers at most one finds its own the later.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "directory/claim.hpp"
#include "directory/session_table.hpp"

namespace syntick::directory {

class LocalSessions {
 public:
  // `table` must outlive this.
  LocalSessions(SessionTable& table, const SipKey& hash_key)
      : table_(table), sessions_(0, FlowHasher{hash_key}) {}

  // From the clock of the times below to the wall clock.
  void set_unix_offset_ms(int64_t offset_ms) { unix_offset_ms_ = offset_ms; }

  // For a completion that this server has opened or holds.
  void record_opening(const Flow& flow, int64_t time_ms);
  // `connections` are those that a listing found which began at `start_ms`; their ranks are unused. Claims
  // the ones that had no completion here or whose rival has closed, closes the missing ones, and forgets the
  // closed ones that are `retention_ms` old.
  void apply_listing(std::span<const Claim> connections, int64_t start_ms, int64_t retention_ms);
  // Takes the table's rivals, and outranks those that opened earlier.
  void outrank_rivals();

  // The closed ones come first, because their tuples may be open again.
  std::vector<Claim> list_claims() const;
  // Since the last call.
  std::vector<Claim> take_changes() { return std::exchange(changes_, {}); }

 private:
  struct FlowHasher {
    SipKey key;
    size_t operator()(const Flow& flow) const { return compute_fingerprint(key, flow); }
  };
  struct [[gnu::packed]] Session {
    int64_t open_time_ms : 56;
    int64_t miss_count : 8;  // of the listings in a row that lacked it
    uint32_t rank;

    Claim make_claim(const Flow& flow, bool is_closed) const { return {flow, is_closed, open_time_ms, rank}; }
  };

  uint32_t get_initial_rank(int64_t time_ms) const { return (time_ms + unix_offset_ms_) / 1000; }
  // Outranks a peer's claim whose rank is at most `max_lead` above the session's.
  void claim_session(const Flow& flow, Session& session, uint32_t max_lead = UINT32_MAX);
  void store_change(const Claim& claim);

  SessionTable& table_;
  absl::flat_hash_map<Flow, Session, FlowHasher> sessions_;
  std::deque<Claim> closed_sessions_;  // in the order of their closing
  std::vector<Claim> changes_;
  int64_t unix_offset_ms_ = 0;
};

}  // namespace syntick::directory
