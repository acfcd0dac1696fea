// The slot keys that were live until recently. They never validate a segment that is not held already.
#pragma once

#include <span>

#include "admission/key_history.hpp"
#include "cookie/cookie.hpp"

namespace syntick {

class FormerKeys {
 public:
  // Keeps a reference to `storage`, and takes over the keys in it.
  explicit FormerKeys(KeyHistories& storage) : storage_(storage) {}

  // Call whenever the live keys may have changed. `now_ms` is monotonic.
  void update_keys(const LiveKeys& keys, int64_t now_ms);

  // The key of a completion whose slot has ended, or null. The next update_keys() invalidates it.
  const SlotKey* find_expired_key(const Segment& completion) const;
  // True if an emergency rotation has removed the completion's key.
  bool is_revoked(const Segment& completion) const;
  // True if the completion's key has expired or is revoked.
  bool has_key(const Segment& completion) const { return find_key(completion) != nullptr; }

 private:
  const KeyHistory& get_history() const { return storage_.histories[storage_.version % 2]; }
  std::span<const FormerKey> get_former_keys() const {
    return {get_history().former_keys, get_history().former_key_count};
  }
  void store_history(const LiveKeys& live_keys, std::span<const FormerKey> former_keys);
  const FormerKey* find_key(const Segment& completion) const;

  KeyHistories& storage_;
};

}  // namespace syntick
