// Gives a BPF program its future keys, so that it does not depend on the process.
#pragma once

#include "keyring/watcher.hpp"
#include "lease/key_lease.hpp"

namespace syntick {

// Until `watcher` has read its keyring, an earlier process's lease runs on. The watcher reports a keyring
// only once the lease holds it.
class LeaseWriter {
 public:
  LeaseWriter(KeyringWatcher& watcher, KeyLeases& leases);
  LeaseWriter(const LeaseWriter&) = delete;
  LeaseWriter& operator=(const LeaseWriter&) = delete;
  ~LeaseWriter();

 private:
  void renew_lease(const KeyringState& keyring);

  KeyringWatcher& watcher_;
  KeyLeases& leases_;
  // Of the last renewal.
  uint64_t schedule_version_ = 0;
  int64_t boot_time_ms_ = 0;
  int64_t clock_offset_ms_ = 0;
};

// The time until the last epoch ends, or 0.
int64_t get_remaining_lease_ms(KeyLeases& leases);

}  // namespace syntick
