#include "server/lease_writer.hpp"

#include <atomic>

#include "base/clock.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kRenewalIntervalMs = 1000;
constexpr int64_t kMaxClockErrorMs = 5;
constexpr int64_t kMinCompletionTimeMs = 1000;

}  // namespace

LeaseWriter::LeaseWriter(KeyringWatcher& watcher, SharedState& state, int64_t lease_ms)
    : watcher_(watcher), state_(state), lease_ms_(lease_ms) {
  watcher_.set_listener(
      [this](const KeyringState& keyring, ClockReading now) { renew_lease(keyring, now.unix_time_ms); });
}

LeaseWriter::~LeaseWriter() { watcher_.set_listener({}); }

// BPF cannot read Unix time, so the deadlines are converted to the boot clock.
void LeaseWriter::renew_lease(const KeyringState& keyring, int64_t unix_time_ms) {
  const int64_t boot_time_ms = get_boot_time_ms();
  const int64_t clock_offset_ms = get_unix_time_ms() - boot_time_ms;
  // A pause between the two readings would shift every deadline.
  if (!keyring.get_keyring() || get_boot_time_ms() - boot_time_ms > kMaxClockErrorMs) return;
  if (keyring.get_schedule_version() == schedule_version_ &&
      boot_time_ms - boot_time_ms_ < kRenewalIntervalMs &&
      std::abs(clock_offset_ms - clock_offset_ms_) <= kMaxClockErrorMs) {
    return;
  }
  schedule_version_ = keyring.get_schedule_version();
  boot_time_ms_ = boot_time_ms;
  clock_offset_ms_ = clock_offset_ms;

  const uint64_t version = state_.lease_version + 1;
  KeyLease& lease = state_.leases[version % 2];
  const std::vector<KeySelection> selections = keyring.list_future_keys(unix_time_ms, lease_ms_);
  lease.epoch_count = std::min<size_t>(selections.size(), KeyLease::kMaxEpochCount);
  for (size_t index = 0; index < lease.epoch_count; ++index) {
    lease.epochs[index] = {selections[index].end_unix_time_ms - clock_offset_ms, selections[index].keys};
  }
  const int64_t end_ms = lease.epoch_count == 0 ? 0 : lease.epochs[lease.epoch_count - 1].end_ms;
  lease.issue_end_ms = end_ms - std::max(kMinCompletionTimeMs, lease_ms_ / 16);
  std::atomic_ref(state_.lease_version).store(version);
}

bool has_key_lease(SharedState& state) {
  const KeyLease& lease = state.leases[std::atomic_ref(state.lease_version).load() % 2];
  return lease.epoch_count != 0 && get_boot_time_ms() < lease.epochs[lease.epoch_count - 1].end_ms;
}

}  // namespace syntick::server
