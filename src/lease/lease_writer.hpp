// Gives a BPF program its future keys, so that it does not depend on the process.
#pragma once

#include "keyring/watcher.hpp"
#include "lease/key_lease.hpp"

namespace syntick {

// Until `watcher` has read its keyring, an earlier process's lease runs on. The watcher reports a keyring
// only once the lease holds it.
class LeaseWriter {
 public:
  using DurationFunction = std::function<int64_t(const Keyring&)>;

  LeaseWriter(KeyringWatcher& watcher, KeyLeases& leases, DurationFunction get_duration_ms);
  LeaseWriter(const LeaseWriter&) = delete;
  LeaseWriter& operator=(const LeaseWriter&) = delete;
  ~LeaseWriter();

 private:
  void renew_lease(const KeyringState& keyring);

  KeyringWatcher& watcher_;
  KeyLeases& leases_;
  DurationFunction get_duration_ms_;
  // Of the last renewal.
  uint64_t schedule_version_ = 0;
  int64_t boot_time_ms_ = 0;
  int64_t clock_offset_ms_ = 0;
};

// The wall clock and the boot clock at one instant.
ClockReading read_lease_clocks();

// The time until the last epoch ends, or 0.
int64_t get_remaining_lease_ms(KeyLeases& leases);

// How long a filter's XDP program issues cookies after its process has stopped: half a validity window.
inline int64_t get_filter_lease_ms(const Keyring& keyring) {
  return keyring.get_active_key().parameters.get_validity_ms() / 2;
}

}  // namespace syntick
