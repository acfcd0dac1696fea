// Writes the table. One thread may use it, while others and BPF programs read its memory.
#pragma once

#include <array>
#include <bitset>
#include <functional>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "directory/abi.hpp"
#include "directory/claim.hpp"

namespace syntick::directory {

struct StoredClaim {
  Owner owner;
  bool is_closed;
  uint32_t rank;
};

class SessionTable {
 public:
  // The size of `buckets` is a power of two, from kBucketsPerPage. They may hold an earlier process's
  // entries.
  SessionTable(std::span<Bucket> buckets, const SipKey& key,
               std::function<int64_t()> read_unix_time_ms = get_unix_time_ms);

  // For how long after its opening a closed session stays, so that a replay reaches the server that knows it.
  void set_retention_ms(int64_t retention_ms) { retention_s_ = retention_ms / 1000 + 1; }

  // For a filter, which asks only whether any server has a session: each owner of a flow gets an entry, so
  // that no order of claims can lose one, and the retention counts from a session's end.
  // `add_fingerprint` is called before each new entry is stored.
  void keep_all_owners(std::function<void(uint64_t)> add_fingerprint = [](uint64_t) {}) {
    keeps_all_owners_ = true;
    add_fingerprint_ = std::move(add_fingerprint);
  }

  void set_server_id(Owner owner, ServerId id) { server_ids_[owner] = id; }

  // Of two owners' claims on a flow, that of the higher rank stays, or else that of the higher server id.
  // Returns false if the table had no room for one.
  bool store_claims(Owner owner, std::span<const Claim> claims);
  // The peers' claims that have displaced an open one of this server since the last call.
  std::vector<Claim> take_rivals() { return std::exchange(rivals_, {}); }
  Owner find_owner(const Flow& flow) const;
  std::optional<StoredClaim> find_claim(const Flow& flow) const;

  // A snapshot replaces an owner's entries in three steps: request_snapshot(), store_claims() once
  // has_pending_request() is false, and finish_snapshot().
  void request_snapshot(Owner owner);
  void finish_snapshot(Owner owner);
  void request_removal(Owner owner);
  bool has_pending_request(Owner owner) const {
    return to_mark_[owner] || to_close_[owner] || to_remove_[owner];
  }
  // Carries out all owners' requests in one pass over the table.
  void apply_requests();
  // Removes the expired entries from the next 1/`part_count` of the table.
  void sweep_part(uint32_t part_count);

  uint64_t get_entry_count(Owner owner) const { return counts_[owner].total; }
  uint64_t get_capacity() const { return buckets_.size() * std::size(Bucket{}.entries); }

 private:
  struct Counts {
    uint64_t total = 0;
    uint64_t unconfirmed = 0;
  };

  uint32_t read_time_s() const { return read_unix_time_ms_() / 1000; }
  uint32_t get_mask() const { return buckets_.size() - 1; }
  Entry* find_slot(uint64_t fingerprint) const;
  Entry* allocate_slot(uint64_t fingerprint);
  bool store_claim(Owner owner, const Claim& claim, uint64_t fingerprint, uint32_t now_s);
  bool store_shared_claim(Owner owner, bool is_closed, uint64_t fingerprint, uint32_t now_s);
  void write_entry(Entry& slot, Entry entry);
  void count_entry(Entry entry, int change);
  bool is_expired(Entry entry, uint32_t now_s) const;

  std::span<Bucket> buckets_;
  SipKey key_;
  std::function<int64_t()> read_unix_time_ms_;
  ServerId server_ids_[kOwnerCount] = {};
  int64_t retention_s_ = INT32_MAX;
  bool keeps_all_owners_ = false;
  std::function<void(uint64_t)> add_fingerprint_;
  Counts counts_[kOwnerCount];
  std::bitset<kOwnerCount> to_mark_, to_close_, to_remove_;
  size_t sweep_index_ = 0;
  std::vector<Claim> rivals_;
};

// The open sessions that depend on forwarding, by owner. Any thread or process may call it.
std::array<uint32_t, kOwnerCount> count_moved_sessions(std::span<const Bucket> buckets);

}  // namespace syntick::directory
