#include "directory/session_table.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace syntick::directory {
namespace {

constexpr uint32_t kRankMask = (1U << (kTagShift - kRankShift)) - 1;
// A rank's age stays between these, so that it never wraps around. The second is 27 hours.
constexpr int32_t kMinAgeS = -300;
constexpr int32_t kMaxAgeS = kRankMask / 4 * 3;

int32_t get_age_s(Entry entry, uint32_t now_s) {
  constexpr int32_t kStartS = 2 * kMinAgeS;  // the clock may step back
  return static_cast<int32_t>((now_s - (entry >> kRankShift) - kStartS) & kRankMask) + kStartS;
}

Entry replace_age(Entry entry, int32_t age_s, uint32_t now_s) {
  const uint32_t rank = now_s - std::clamp(age_s, kMinAgeS, kMaxAgeS);
  return (entry & ~(Entry{kRankMask} << kRankShift)) | Entry{rank & kRankMask} << kRankShift;
}

bool is_empty(const Entry& slot) { return get_owner(load_shared(slot)) == kNoOwner; }

// One bit for each entry. A loop that stopped at the first would mispredict a branch for every claim.
uint32_t match_entries(const Bucket& bucket, auto is_match) {
  uint32_t mask = 0;
  constexpr uint32_t kCount = sizeof(Bucket) / sizeof(Entry);
#pragma GCC unroll 8
  for (uint32_t index = 0; index < kCount; ++index)
    mask |= uint32_t{is_match(load_shared(bucket.entries[index]))} << index;
  return mask;
}

uint32_t match_empty_slots(const Bucket& bucket) {
  return match_entries(bucket, [](Entry entry) { return get_owner(entry) == kNoOwner; });
}

Entry* get_first_match(Bucket& bucket, uint32_t mask) {
  return mask == 0 ? nullptr : &bucket.entries[std::countr_zero(mask)];
}

Entry* find_empty_slot(Bucket& bucket) { return get_first_match(bucket, match_empty_slots(bucket)); }

}  // namespace

SessionTable::SessionTable(std::span<Bucket> buckets, const SipKey& key,
                           std::function<int64_t()> read_unix_time_ms)
    : buckets_(buckets), key_(key), read_unix_time_ms_(std::move(read_unix_time_ms)) {
  for (const Bucket& bucket : buckets_) {
    for (const Entry& slot : bucket.entries) {
      if (!is_empty(slot)) count_entry(load_shared(slot), 1);
    }
  }
}

bool SessionTable::store_claims(Owner owner, std::span<const Claim> claims) {
  const uint32_t now_s = read_time_s();
  constexpr size_t kBatchSize = 64;
  bool has_stored_all = true;
  for (size_t start = 0; start < claims.size(); start += kBatchSize) {
    const size_t count = std::min(kBatchSize, claims.size() - start);
    uint64_t fingerprints[kBatchSize];
    for (size_t index = 0; index < count; ++index)
      fingerprints[index] = compute_fingerprint(key_, claims[start + index].flow);
    // A prefetch waits for its page walk, and the CPU overlaps only those that are close together.
    for (const uint64_t fingerprint : std::span(fingerprints, count)) {
      __builtin_prefetch(&buckets_[fingerprint & get_mask()]);
      __builtin_prefetch(&buckets_[get_other_bucket_index(fingerprint & get_mask(), fingerprint)]);
    }
    for (size_t index = 0; index < count; ++index)
      has_stored_all &= store_claim(owner, claims[start + index], fingerprints[index], now_s);
  }
  return has_stored_all;
}

Owner SessionTable::find_owner(const Flow& flow) const {
  const Entry* slot = find_slot(compute_fingerprint(key_, flow));
  return slot == nullptr ? kNoOwner : get_owner(load_shared(*slot));
}

std::optional<StoredClaim> SessionTable::find_claim(const Flow& flow) const {
  const Entry* slot = find_slot(compute_fingerprint(key_, flow));
  if (slot == nullptr) return std::nullopt;
  const Entry entry = load_shared(*slot);
  const uint32_t now_s = read_time_s();
  return StoredClaim{get_owner(entry), (entry & kClosedFlag) != 0, now_s - get_age_s(entry, now_s)};
}

void SessionTable::request_snapshot(Owner owner) {
  to_mark_[owner] = counts_[owner].total != counts_[owner].unconfirmed;
}

void SessionTable::finish_snapshot(Owner owner) { to_close_[owner] = counts_[owner].unconfirmed != 0; }

void SessionTable::request_removal(Owner owner) { to_remove_[owner] = counts_[owner].total != 0; }

void SessionTable::apply_requests() {
  const uint32_t now_s = read_time_s();
  const std::bitset<kOwnerCount> owners = to_mark_ | to_close_ | to_remove_;
  if (owners.none()) return;
  for (Bucket& bucket : buckets_) {
    for (Entry& slot : bucket.entries) {
      Entry entry = load_shared(slot);
      const Owner owner = get_owner(entry);
      if (!owners[owner]) continue;
      // A restarted process has forgotten its closed sessions, but its BPF maps still know their replays.
      if (to_close_[owner] && (entry & kUnconfirmedFlag) != 0) {
        if (keeps_all_owners_ && (entry & kClosedFlag) == 0) entry = replace_age(entry, 0, now_s);
        entry = (entry & ~(kUnconfirmedFlag | kMovedFlag)) | kClosedFlag;
      }
      if (to_mark_[owner]) entry |= kUnconfirmedFlag;
      write_entry(slot, to_remove_[owner] || is_expired(entry, now_s) ? 0 : entry);
    }
  }
  to_mark_ = to_close_ = to_remove_ = {};
}

void SessionTable::sweep_part(uint32_t part_count) {
  const uint32_t now_s = read_time_s();
  constexpr int32_t kRenewalAgeS = kMaxAgeS + kMaxAgeS / 16;
  const int32_t max_ages_s[] = {kRenewalAgeS,
                                static_cast<int32_t>(std::min<int64_t>(retention_s_, kRenewalAgeS))};
  const auto is_due = [&](Entry entry) {
    return get_age_s(entry, now_s) * int{get_owner(entry) != kNoOwner} >
           max_ages_s[(entry & kClosedFlag) != 0];
  };
  for (size_t count = buckets_.size() / part_count + 1; count != 0; --count) {
    Bucket& bucket = buckets_[sweep_index_++ & get_mask()];
    for (uint32_t mask = match_entries(bucket, is_due); mask != 0; mask &= mask - 1) {
      Entry& slot = *get_first_match(bucket, mask);
      const Entry entry = load_shared(slot);
      write_entry(slot, is_expired(entry, now_s) ? 0 : replace_age(entry, kMaxAgeS, now_s));
    }
  }
}

Entry* SessionTable::find_slot(uint64_t fingerprint) const {
  if (Entry* slot = find_entry(buckets_[fingerprint & get_mask()], fingerprint)) return slot;
  return find_entry(buckets_[get_other_bucket_index(fingerprint & get_mask(), fingerprint)], fingerprint);
}

// Takes the emptier bucket. If both are full, one of their entries moves to its other bucket.
Entry* SessionTable::allocate_slot(uint64_t fingerprint) {
  const uint32_t indexes[] = {static_cast<uint32_t>(fingerprint & get_mask()),
                              get_other_bucket_index(fingerprint & get_mask(), fingerprint)};
  const uint32_t masks[] = {match_empty_slots(buckets_[indexes[0]]), match_empty_slots(buckets_[indexes[1]])};
  const bool side = std::popcount(masks[1]) > std::popcount(masks[0]);
  if (Entry* slot = get_first_match(buckets_[indexes[side]], masks[side])) return slot;
  for (const uint32_t index : indexes) {
    for (Entry& slot : buckets_[index].entries) {
      const Entry entry = load_shared(slot);
      if (Entry* target = find_empty_slot(buckets_[get_other_bucket_index(index, entry)])) {
        write_entry(*target, entry);
        return &slot;
      }
    }
  }
  return nullptr;
}

bool SessionTable::store_claim(Owner owner, const Claim& claim, uint64_t fingerprint, uint32_t now_s) {
  if (keeps_all_owners_) return store_shared_claim(owner, claim.is_closed, fingerprint, now_s);
  Entry entry =
      replace_age(fingerprint >> kTagShift << kTagShift | (claim.is_closed ? kClosedFlag : 0) | owner,
                  static_cast<int32_t>(now_s - claim.rank), now_s);
  Entry* slot = find_slot(fingerprint);
  if (slot == nullptr) {
    if (is_expired(entry, now_s)) return true;
    slot = allocate_slot(fingerprint);
    if (slot == nullptr) return false;
  } else if (const Entry old_entry = load_shared(*slot); get_owner(old_entry) == owner) {
    entry |= old_entry & (claim.is_closed ? kContestedFlag : kContestedFlag | kMovedFlag);
  } else {
    const Owner old_owner = get_owner(old_entry);
    const bool was_open = (old_entry & kClosedFlag) == 0;
    if (is_expired(entry, now_s)) return true;
    if (std::pair(-get_age_s(entry, now_s), server_ids_[owner]) <
        std::pair(-get_age_s(old_entry, now_s), server_ids_[old_owner])) {
      if (old_owner == kSelf && !claim.is_closed) __atomic_fetch_or(slot, kContestedFlag, __ATOMIC_RELAXED);
      return true;
    }
    if (was_open && owner == kSelf) entry |= kContestedFlag;
    if (was_open && old_owner == kSelf) rivals_.push_back(claim);
  }
  write_entry(*slot, is_expired(entry, now_s) ? 0 : entry);
  return true;
}

bool SessionTable::store_shared_claim(Owner owner, bool is_closed, uint64_t fingerprint, uint32_t now_s) {
  // A client that opens one tuple on many servers must not fill its two buckets.
  constexpr uint32_t kMaxOwnerCount = 4;
  const uint32_t first_index = fingerprint & get_mask();
  Entry* own_slot = nullptr;
  Entry* closed_slot = nullptr;
  uint32_t owner_count = 0;
  for (const uint32_t index : {first_index, get_other_bucket_index(first_index, fingerprint)}) {
    for (Entry& slot : buckets_[index].entries) {
      const Entry entry = load_shared(slot);
      if ((entry ^ fingerprint) >> kTagShift != 0 || get_owner(entry) == kNoOwner) continue;
      ++owner_count;
      if (get_owner(entry) == owner) own_slot = &slot;
      if ((entry & kClosedFlag) != 0) closed_slot = &slot;
    }
  }
  Entry* slot = own_slot != nullptr ? own_slot : closed_slot;
  if (slot == nullptr && owner_count >= kMaxOwnerCount) return true;
  if (slot == nullptr) {
    add_fingerprint_(fingerprint);
    slot = allocate_slot(fingerprint);
  }
  if (slot == nullptr) return false;
  write_entry(
      *slot,
      replace_age(fingerprint >> kTagShift << kTagShift | (is_closed ? kClosedFlag : 0) | owner, 0, now_s));
  return true;
}

void SessionTable::write_entry(Entry& slot, Entry entry) {
  count_entry(load_shared(slot), -1);
  count_entry(entry, 1);
  __atomic_store_n(&slot, entry, __ATOMIC_RELEASE);
}

void SessionTable::count_entry(Entry entry, int change) {
  if (get_owner(entry) == kNoOwner) return;
  Counts& counts = counts_[get_owner(entry)];
  counts.total += change;
  if ((entry & kUnconfirmedFlag) != 0) counts.unconfirmed += change;
}

bool SessionTable::is_expired(Entry entry, uint32_t now_s) const {
  return (entry & kClosedFlag) != 0 && get_age_s(entry, now_s) > retention_s_;
}

std::array<uint32_t, kOwnerCount> count_moved_sessions(std::span<const Bucket> buckets) {
  std::array<uint32_t, kOwnerCount> counts{};
  for (const Bucket& bucket : buckets) {
    for (const Entry& slot : bucket.entries) {
      const Entry entry = load_shared(slot);
      if ((entry & (kMovedFlag | kClosedFlag)) == kMovedFlag) ++counts[get_owner(entry)];
    }
  }
  counts[kNoOwner] = 0;
  return counts;
}

}  // namespace syntick::directory
