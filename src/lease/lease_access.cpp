#include "lease/lease_access.hpp"

#include <algorithm>
#include <atomic>
#include <span>

#include "keyring/derive.hpp"

namespace syntick {
namespace {

// Lets the handshakes that a server has answered complete within its lease.
constexpr int64_t kCompletionMarginMs = 1000;

struct RetainedKey {
  SlotKey key;
  int64_t end_ms;
};

// A reader may overlap with the writer, and then discards its copy.
void copy_epoch(const KeyEpoch& source, KeyEpoch& destination) {
  using Word [[gnu::may_alias]] = uint64_t;
  for (size_t index = 0; index < sizeof(KeyEpoch) / sizeof(Word); ++index) {
    __atomic_store_n(reinterpret_cast<Word*>(&destination) + index,
                     __atomic_load_n(reinterpret_cast<const Word*>(&source) + index, __ATOMIC_ACQUIRE),
                     __ATOMIC_RELEASE);
  }
}

// The slots with which `lease` or its predecessors have issued cookies lately, newest first.
std::vector<IssuedSlot> list_issued_slots(const KeyLease& lease, int64_t now_ms, int64_t retention_ms) {
  std::vector<IssuedSlot> candidates;
  for (const KeyEpoch& epoch : std::span(lease.epochs, lease.epoch_count)) {
    candidates.push_back(
        {lease.issuer_fingerprint, epoch.keys.keys[0].slot, std::min(epoch.end_ms, now_ms) + retention_ms});
    if (now_ms < epoch.end_ms) break;
  }
  std::ranges::reverse(candidates);
  std::ranges::copy(lease.issued_slots, std::back_inserter(candidates));

  std::vector<IssuedSlot> slots;
  for (const IssuedSlot& candidate : candidates) {
    const auto is_same_slot = [&](const IssuedSlot& slot) {
      return slot.fingerprint == candidate.fingerprint && slot.slot == candidate.slot;
    };
    if (now_ms < candidate.retention_end_ms && slots.size() < KeyLease::kMaxIssuedSlotCount &&
        std::ranges::none_of(slots, is_same_slot)) {
      slots.push_back(candidate);
    }
  }
  return slots;
}

// Leaves out the slots of base keys that have expired or left the keyring.
std::vector<RetainedKey> derive_retained_keys(const KeySchedule& schedule, const Keyring& keyring,
                                              std::span<const IssuedSlot> slots) {
  std::vector<RetainedKey> keys;
  for (const IssuedSlot& issued : slots) {
    for (const SlotWindow& window : std::span(schedule.windows, schedule.window_count)) {
      if (window.fingerprint != Fingerprint{issued.fingerprint}) continue;
      const SipKey hash_key = derive_slot_key(keyring.keys[window.base_key_index], issued.slot);
      keys.push_back({{hash_key, issued.slot, window.parameters.server, window.base_key_index},
                      issued.retention_end_ms});
    }
  }
  return keys;
}

// Higher for a slot that is less likely to have genuine cookies, and 0 for one that must stay. A retired key
// has none in a slot that starts after the rotation. Otherwise the newer key's oldest slot has none, unless
// the rotation has stalled.
int rank_replaceable_key(const KeySchedule& schedule, std::span<const SlotKey> keys, size_t index) {
  const SlotKey& key = keys[index];
  const SlotWindow& inactive = schedule.windows[1];
  if (schedule.window_count == kMaxBaseKeys && key.base_key_index == inactive.base_key_index &&
      key.slot * inactive.parameters.get_slot_length_ms() >
          inactive.expiry_unix_time_ms - inactive.parameters.get_validity_ms()) {
    return 3;
  }
  return index + kMaxBaseKeys < keys.size() ? 0 : 1 + key.base_key_index;
}

// Adds to `epoch`, which starts at `start_ms`, the retained keys that it lacks, and ends it no later than
// them. The forgery bound allows no more than kMaxLiveKeys, so during a rotation each replaces another slot.
void add_retained_keys(const KeySchedule& schedule, std::span<const RetainedKey> retained_keys,
                       int64_t start_ms, KeyEpoch& epoch) {
  const auto is_retained = [&](const SlotKey& key) {
    return std::ranges::any_of(retained_keys, [&](const RetainedKey& retained) {
      return retained.key == key && start_ms < retained.end_ms;
    });
  };
  for (const auto& [key, end_ms] : retained_keys) {
    const std::span keys(epoch.keys.keys, epoch.keys.count);
    if (end_ms <= start_ms || std::ranges::count(keys, key) != 0 ||
        std::ranges::count(keys, key.base_key_index, &SlotKey::base_key_index) == 0) {
      continue;
    }
    if (keys.size() < kMaxLiveKeys) {
      epoch.keys.keys[epoch.keys.count++] = key;
    } else {
      const auto get_rank = [&](size_t index) {
        return is_retained(keys[index]) ? 0 : rank_replaceable_key(schedule, keys, index);
      };
      size_t replaced_index = 0;  // the issuing key, whose rank is 0
      for (size_t index = 1; index < keys.size(); ++index) {
        if (get_rank(index) > get_rank(replaced_index)) replaced_index = index;
      }
      if (replaced_index == 0) return;
      keys[replaced_index] = key;
    }
    epoch.end_ms = std::min(epoch.end_ms, end_ms);
  }
}

// Writes the successor of `previous` to `lease`.
void fill_lease(const KeyringState& state, const Keyring& keyring, ClockReading now, const KeyLease& previous,
                KeyLease& lease) {
  const SlotWindow& issuer =
      state.get_schedule().windows[state.get_schedule().get_issuer_index(now.unix_time_ms)];
  const int64_t validity_ms = issuer.parameters.get_validity_ms();
  std::vector<IssuedSlot> issued_slots = list_issued_slots(previous, now.monotonic_ms, validity_ms);
  const std::vector<RetainedKey> retained_keys =
      derive_retained_keys(state.get_schedule(), keyring, issued_slots);
  // In a rotation, each retained key replaces a slot that may have cookies too.
  std::vector<RetainedKey> replacing_keys = retained_keys;
  for (RetainedKey& key : replacing_keys) key.end_ms -= validity_ms / 2;

  uint64_t epoch_count = 0;
  int64_t end_ms = now.monotonic_ms;
  const int64_t duration_ms = keyring.get_lease_duration_ms();
  for (const KeySelection& selection : state.list_future_keys(now.unix_time_ms, duration_ms)) {
    const int64_t selection_end_ms = selection.end_unix_time_ms - now.unix_time_ms + now.monotonic_ms;
    while (end_ms < selection_end_ms && epoch_count < KeyLease::kMaxEpochCount) {
      KeyEpoch epoch{selection_end_ms, selection.keys};
      add_retained_keys(state.get_schedule(),
                        epoch.keys.count < kMaxLiveKeys ? retained_keys : replacing_keys, end_ms, epoch);
      copy_epoch(epoch, lease.epochs[epoch_count++]);
      end_ms = epoch.end_ms;
    }
  }
  std::atomic_ref(lease.epoch_count).store(epoch_count);
  lease.issue_end_ms = end_ms - std::min(kCompletionMarginMs, duration_ms / 4);
  lease.issuer_fingerprint = static_cast<uint64_t>(issuer.fingerprint);
  issued_slots.resize(KeyLease::kMaxIssuedSlotCount);
  std::ranges::copy(issued_slots, lease.issued_slots);
}

}  // namespace

void write_lease(const KeyringState& state, ClockReading now, KeyLeases& leases) {
  const std::optional<Keyring>& keyring = state.get_keyring();
  if (!keyring) return;
  const uint64_t version = leases.version;
  fill_lease(state, *keyring, now, leases.leases[version % 2], leases.leases[(version + 1) % 2]);
  std::atomic_ref(leases.version).store(version + 1);
}

void drop_ended_key(const KeyLeases& leases, int64_t boot_time_ms, KeyringState& state) {
  const KeyLease& lease = leases.leases[leases.version % 2];
  const KeySchedule& schedule = state.get_schedule();
  if (lease.epoch_count == 0 || schedule.window_count != kMaxBaseKeys ||
      schedule.windows[1].expiry_unix_time_ms == kNoExpiry ||
      schedule.windows[0].fingerprint != Fingerprint{lease.issuer_fingerprint}) {
    return;
  }
  const LiveKeys& keys =  // of the current epoch, or else the last
      std::ranges::upper_bound(lease.epochs, lease.epochs + lease.epoch_count - 1, boot_time_ms, {},
                               &KeyEpoch::end_ms)
          ->keys;
  if (std::ranges::count(std::span(keys.keys, keys.count), keys.keys[0].base_key_index,
                         &SlotKey::base_key_index) == keys.count)
    state.drop_key(schedule.windows[1].fingerprint);
}

LiveKeys read_leased_keys(KeyLeases& leases, int64_t boot_time_ms) {
  while (true) {
    const uint64_t version = std::atomic_ref(leases.version).load();
    KeyLease& lease = leases.leases[version % 2];
    const uint64_t epoch_count = std::atomic_ref(lease.epoch_count).load();
    KeyEpoch epoch{};
    for (uint64_t index = 0; index < epoch_count && boot_time_ms >= epoch.end_ms; ++index)
      copy_epoch(lease.epochs[index], epoch);
    if (version == std::atomic_ref(leases.version).load())
      return boot_time_ms < epoch.end_ms ? epoch.keys : LiveKeys{};
  }
}

}  // namespace syntick
