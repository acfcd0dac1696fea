// The slot keys that were live until recently. They never validate a segment that is not held already.
#pragma once

#include <deque>

#include "cookie/cookie.hpp"

namespace syntick {

class FormerKeys {
 public:
  // Call whenever the live keys may have changed. `now_ms` is monotonic.
  void update_keys(const LiveKeys& keys, int64_t now_ms);

  // The key of a completion whose slot has ended, or null. The next update_keys() invalidates it.
  const SlotKey* find_expired_key(const Segment& completion) const;
  // True if an emergency rotation has removed the completion's key.
  bool is_revoked(const Segment& completion) const;

 private:
  struct FormerKey {
    SlotKey key;
    int64_t end_ms;
    bool is_revoked;
  };

  const FormerKey* find_key(const Segment& completion) const;

  LiveKeys live_keys_{};
  std::deque<FormerKey> keys_;
};

}  // namespace syntick
