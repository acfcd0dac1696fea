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
void write_lease(const KeyringState& state, ClockReading now, int64_t duration_ms, KeyLeases& leases);

// Gives a lease that no process renews the keys of `keyring`, without extending it. False if it has ended.
bool replace_leased_keys(const Keyring& keyring, ClockReading now, KeyLeases& leases);

// Whether `keys` belong to an earlier step of the rotation that `keyring` is in, or to the same `activate` or
// `retire`. If so, `keyring` restores no key that they have lost, and removes none of a later rotation.
bool is_rotation_behind(const LiveKeys& keys, const Keyring& keyring);

// Drops the retired key from `state` if an earlier process's lease has ended it, in case the clock has
// stepped back since.
void drop_ended_key(const KeyLeases& leases, int64_t boot_time_ms, KeyringState& state);

// The keys that the program uses at `boot_time_ms`; none once the lease has ended. For any thread.
LiveKeys read_leased_keys(KeyLeases& leases, int64_t boot_time_ms);

}  // namespace syntick
