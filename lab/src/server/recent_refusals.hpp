// The completions that were reset a moment ago because the server was full.
#pragma once

#include <algorithm>
#include <array>

#include "packet/segment.hpp"

namespace syntick::lab {

// A client sends its bare ACK and its first data back to back, and both are completions. If a connection
// closed between them, the application would get a request from a client that was told it is refused.
class RecentRefusals {
 public:
  // Shorter than any retransmission timeout, so that a retransmission is judged afresh.
  static constexpr int64_t kLifetimeMs = 100;

  void insert(const Segment& completion, int64_t now_ms) {
    entries_[insert_count_++ % kCapacity] = {get_key(completion), now_ms};
  }

  // Reads one entry unless the server has been full within kLifetimeMs.
  bool contains(const Segment& completion, int64_t now_ms) const {
    for (uint64_t age = 1; age <= std::min(insert_count_, kCapacity); ++age) {
      const Entry& entry = entries_[(insert_count_ - age) % kCapacity];
      if (now_ms - entry.time_ms >= kLifetimeMs) break;
      if (entry.key == get_key(completion)) return true;
    }
    return false;
  }

 private:
  static constexpr uint64_t kCapacity = 1024;

  struct Entry {
    uint64_t key;
    int64_t time_ms;
  };

  // The cookie already depends on the tuple.
  static uint64_t get_key(const Segment& completion) {
    return uint64_t{completion.sequence} << 32 | completion.acknowledgement;
  }

  std::array<Entry, kCapacity> entries_{};  // a ring
  uint64_t insert_count_ = 0;
};

}  // namespace syntick::lab
