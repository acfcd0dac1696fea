#include "admission/former_keys.hpp"

#include <algorithm>
#include <atomic>
#include <vector>

namespace syntick {
namespace {

bool contains_key(const LiveKeys& keys, const SlotKey& key) {
  return std::ranges::count(std::span(keys.keys, keys.count), key.hash_key, &SlotKey::hash_key) != 0;
}

}  // namespace

void FormerKeys::update_keys(const LiveKeys& keys, int64_t now_ms) {
  if (keys.count == 0) return;  // the end of a lease revokes nothing
  const LiveKeys& old_keys = get_history().live_keys;
  const auto is_outdated = [&](const FormerKey& former) {
    return now_ms - former.end_ms > KeyHistory::kRetentionMs;
  };
  if (keys == old_keys && (get_former_keys().empty() || !is_outdated(get_former_keys().front()))) return;

  std::vector former_keys(get_former_keys().begin(), get_former_keys().end());
  // A clock step can bring a slot back.
  std::erase_if(former_keys, [&](const FormerKey& former) {
    return is_outdated(former) || contains_key(keys, former.key);
  });
  uint32_t removed_count = 0;
  for (const SlotKey& key : std::span(old_keys.keys, old_keys.count)) {
    if (contains_key(keys, key)) continue;
    former_keys.push_back({key, now_ms, false});
    ++removed_count;
  }
  // Slots expire one at a time, whereas an emergency rotation replaces all keys at once.
  if (removed_count != 0 && removed_count == old_keys.count) {
    for (FormerKey& key : former_keys) key.is_revoked = true;
  }
  store_history(keys, former_keys);
}

void FormerKeys::store_history(const LiveKeys& live_keys, std::span<const FormerKey> former_keys) {
  const uint64_t version = storage_.version + 1;
  KeyHistory& history = storage_.histories[version % 2];
  history = {live_keys, std::min(static_cast<uint32_t>(former_keys.size()), KeyHistory::kCapacity), {}};
  std::ranges::copy(former_keys.last(history.former_key_count), history.former_keys);
  std::atomic_ref(storage_.version).store(version);
}

const SlotKey* FormerKeys::find_expired_key(const Segment& completion) const {
  const FormerKey* former = find_key(completion);
  return former == nullptr || former->is_revoked ? nullptr : &former->key;
}

bool FormerKeys::is_revoked(const Segment& completion) const {
  const FormerKey* former = find_key(completion);
  return former != nullptr && former->is_revoked;
}

const FormerKey* FormerKeys::find_key(const Segment& completion) const {
  const std::span keys = get_former_keys();
  const auto position = std::ranges::find_if(keys, [&](const FormerKey& former) {
    Handshake handshake;
    return decode_cookie(hash_flow(former.key.hash_key, completion.flow, completion.sequence - 1),
                         former.key.server, completion, handshake);
  });
  return position == keys.end() ? nullptr : &*position;
}

}  // namespace syntick
