// Selects the live keys from a lease, in a BPF program.
#pragma once

#include "bpf/helpers.hpp"
#include "lease/key_lease.hpp"

namespace syntick::bpf {

// Copies the epoch of `now_ms` to `cache`. Its keys are empty once the lease has ended. Call it from a
// SYNTICK_BPF_FUNCTION, so that the verifier checks it once.
SYNTICK_INLINE void load_epoch(const KeyLeases& leases, int64_t now_ms, CachedEpoch& cache) {
  const uint64_t version = leases.version;
  discard_loaded_values();
  const KeyLease& lease = leases.leases[version & 1];
  // A binary search, without a branch that the verifier would follow both ways.
  uint64_t index = 0;
  for (uint64_t step = KeyLease::kMaxEpochCount / 2; step != 0; step /= 2) {
    const uint64_t last_skipped = make_opaque(index + step - 1) % KeyLease::kMaxEpochCount;
    const int64_t is_past = ~(now_ms - lease.epochs[last_skipped].end_ms) &
                            static_cast<int64_t>(last_skipped - lease.epoch_count);
    index += step * make_opaque(static_cast<uint64_t>(is_past) >> 63);  // a mask would count as a branch
  }
  cache.epoch = lease.epochs[make_opaque(index) % KeyLease::kMaxEpochCount];
  if (index >= lease.epoch_count || now_ms >= cache.epoch.end_ms) {
    cache.epoch.keys.count = 0;
    cache.epoch.end_ms = INT64_MAX;
  }
  // If the process has moved on meanwhile, the next call copies again.
  cache.lease_version = version;
}

}  // namespace syntick::bpf
