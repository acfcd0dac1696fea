#include "lease/lease_writer.hpp"

#include <atomic>

#include "base/clock.hpp"
#include "lease/lease_access.hpp"

namespace syntick {
namespace {

constexpr int64_t kMaxRenewalIntervalMs = 1000;
constexpr int64_t kMaxClockErrorMs = 5;

// The wall clock and the boot clock at one instant.
ClockReading read_lease_clocks() {
  ClockReading now{};
  do {  // a pause between the two readings would shift every deadline
    now.monotonic_ms = get_boot_time_ms();
    now.unix_time_ms = get_unix_time_ms();
  } while (get_boot_time_ms() - now.monotonic_ms > kMaxClockErrorMs);
  return now;
}

}  // namespace

LeaseWriter::LeaseWriter(KeyringWatcher& watcher, KeyLeases& leases) : watcher_(watcher), leases_(leases) {
  watcher_.set_listener([this](KeyringState& keyring, ClockReading now) {
    // A process that resumes after a long pause may hold a key that has been revoked meanwhile.
    if (!keyring.get_keyring() || keyring.is_read_overdue(now)) return;
    if (schedule_version_ == 0) {
      drop_ended_key(leases_, get_boot_time_ms(), keyring);
      keyring.advance_clock(now);
    }
    renew_lease(keyring);
  });
}

LeaseWriter::~LeaseWriter() { watcher_.set_listener({}); }

// BPF cannot read Unix time, so the deadlines are converted to the boot clock.
void LeaseWriter::renew_lease(const KeyringState& keyring) {
  const ClockReading now = read_lease_clocks();
  const int64_t boot_time_ms = now.monotonic_ms;
  const int64_t clock_offset_ms = now.unix_time_ms - boot_time_ms;
  const int64_t duration_ms = keyring.get_keyring()->get_lease_duration_ms();
  if (keyring.get_schedule_version() == schedule_version_ &&
      boot_time_ms - boot_time_ms_ < std::min(kMaxRenewalIntervalMs, duration_ms / 16) &&
      std::abs(clock_offset_ms - clock_offset_ms_) <= kMaxClockErrorMs) {
    return;
  }
  schedule_version_ = keyring.get_schedule_version();
  boot_time_ms_ = boot_time_ms;
  clock_offset_ms_ = clock_offset_ms;
  write_lease(keyring, now, leases_);
}

int64_t get_remaining_lease_ms(KeyLeases& leases) {
  KeyLease& lease = leases.leases[std::atomic_ref(leases.version).load() % 2];
  const uint64_t epoch_count = std::atomic_ref(lease.epoch_count).load();
  if (epoch_count == 0) return 0;
  const int64_t end_ms = std::atomic_ref(lease.epochs[epoch_count - 1].end_ms).load();
  return std::max<int64_t>(end_ms - get_boot_time_ms(), 0);
}

}  // namespace syntick
