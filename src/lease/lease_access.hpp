// Writes and reads a key lease in user space. Has no clock, so that tests can supply the time.
#pragma once

#include "keyring/state.hpp"
#include "lease/key_lease.hpp"

namespace syntick {

// Replaces the current lease. `now.monotonic_ms` is the boot time. Writers must exclude each other.
//
// A slot key that has issued cookies stays in the lease for a validity window, or half of one in a
// rotation, even if the wall clock has stepped out of its slot. It never outlasts its base key
// (journal/clock-steps.md).
void write_lease(const KeyringState& state, ClockReading now, KeyLeases& leases);

// Drops the retired key from `state` if an earlier process's lease has ended it, in case the clock has
// stepped back since.
void drop_ended_key(const KeyLeases& leases, int64_t boot_time_ms, KeyringState& state);

// The keys that the program uses at `boot_time_ms`; none once the lease has ended. For any thread.
LiveKeys read_leased_keys(KeyLeases& leases, int64_t boot_time_ms);

}  // namespace syntick
