// Finds the segments that were queued before their connection was opened. Without it, the data that follows
// a completion would be taken for a replay, and would cost the client a retransmission.
#pragma once

#include <vector>

#include "cookie/cookie.hpp"
#include "server/bpf/abi.hpp"

namespace syntick::kernel {

class RecentOpens {
 public:
  explicit RecentOpens(const SipKey& hash_key) : hash_key_(hash_key), entries_(kCapacity) {}

  void record_request(const Flow& flow) { store_entry(flow, kPending); }
  void record_result(const OpenResult& result) { store_entry(result.flow, result.opened_count); }

  void prefetch(const Flow& flow) const {
    __builtin_prefetch(&entries_[hash_flow(hash_key_, flow, 0) % kCapacity]);
  }

  // A retry follows the request through the kernel, so if that is still pending it has failed.
  bool is_snapshot_stale(const Flow& flow, const FrameHeader& header) const {
    const uint64_t hash = hash_flow(hash_key_, flow, 0);
    const Entry& entry = entries_[hash % kCapacity];
    if (entry.hash != hash) return false;
    return entry.opened_count == kPending ? !header.is_retry : header.opened_count < entry.opened_count;
  }

 private:
  static constexpr size_t kCapacity = 1 << 15;
  static constexpr uint64_t kPending = UINT64_MAX;

  struct Entry {
    uint64_t hash = 0;
    uint64_t opened_count = 0;
  };

  void store_entry(const Flow& flow, uint64_t opened_count) {
    const uint64_t hash = hash_flow(hash_key_, flow, 0);
    entries_[hash % kCapacity] = {hash, opened_count};
  }

  SipKey hash_key_;
  std::vector<Entry> entries_;  // direct-mapped: an entry matters only while a segment waits in the queue
};

}  // namespace syntick::kernel
