// Gives the BPF program the keys of the coming minutes, so that it does not depend on the process.
#pragma once

#include "keyring/watcher.hpp"
#include "server/bpf/abi.hpp"

namespace syntick::server {

// Until `watcher` has read its keyring, an earlier process's lease runs on.
class LeaseWriter {
 public:
  LeaseWriter(KeyringWatcher& watcher, SharedState& state, int64_t lease_ms);
  LeaseWriter(const LeaseWriter&) = delete;
  LeaseWriter& operator=(const LeaseWriter&) = delete;
  ~LeaseWriter();

 private:
  void renew_lease(const KeyringState& keyring, int64_t unix_time_ms);

  KeyringWatcher& watcher_;
  SharedState& state_;
  int64_t lease_ms_;
  // Of the last renewal.
  uint64_t schedule_version_ = 0;
  int64_t boot_time_ms_ = 0;
  int64_t clock_offset_ms_ = 0;
};

bool has_key_lease(SharedState& state);

}  // namespace syntick::server
