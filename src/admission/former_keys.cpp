#include "admission/former_keys.hpp"

#include <algorithm>
#include <span>
#include <utility>

namespace syntick {
namespace {

// Above the longest hold, and a cookie's life with the default parameters.
constexpr int64_t kRetentionMs = 200'000;

}  // namespace

void FormerKeys::update_keys(const LiveKeys& keys, int64_t now_ms) {
  while (!keys_.empty() && now_ms - keys_.front().end_ms > kRetentionMs) keys_.pop_front();
  const LiveKeys old_keys = std::exchange(live_keys_, keys);
  uint32_t removed_count = 0;
  for (const SlotKey& key : std::span(old_keys.keys, old_keys.count)) {
    if (std::ranges::count(std::span(keys.keys, keys.count), key.hash_key, &SlotKey::hash_key) != 0) continue;
    keys_.push_back({key, now_ms, false});
    ++removed_count;
  }
  // Slots expire one at a time, whereas an emergency rotation replaces all keys at once.
  if (removed_count == 0 || removed_count != old_keys.count) return;
  for (FormerKey& key : keys_) key.is_revoked = true;
}

const SlotKey* FormerKeys::find_expired_key(const Segment& completion) const {
  const FormerKey* former = find_key(completion);
  return former == nullptr || former->is_revoked ? nullptr : &former->key;
}

bool FormerKeys::is_revoked(const Segment& completion) const {
  const FormerKey* former = find_key(completion);
  return former != nullptr && former->is_revoked;
}

const FormerKeys::FormerKey* FormerKeys::find_key(const Segment& completion) const {
  const auto position = std::ranges::find_if(keys_, [&](const FormerKey& former) {
    Handshake handshake;
    return decode_cookie(hash_flow(former.key.hash_key, completion.flow, completion.sequence - 1),
                         former.key.server, completion, handshake);
  });
  return position == keys_.end() ? nullptr : &*position;
}

}  // namespace syntick
