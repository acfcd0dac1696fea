// Hands reloaded settings from the main thread to workers.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

namespace syntick {

// A worker calls take_update between receiving packets and processing them, so that every packet that arrives
// after store_value is processed with the new value.
template <class Value>
class Published {
 public:
  void store_value(Value value) {
    auto stored = std::make_shared<const Value>(std::move(value));
    const std::scoped_lock lock(mutex_);
    value_.swap(stored);
    version_.fetch_add(1, std::memory_order_relaxed);
  }

  // Returns null, at the cost of one load, unless there is a value newer than the reader's `seen_version`,
  // which starts at 0. Never allocates.
  std::shared_ptr<const Value> take_update(uint64_t& seen_version) const {
    if (version_.load(std::memory_order_relaxed) == seen_version) return nullptr;
    const std::scoped_lock lock(mutex_);
    seen_version = version_.load(std::memory_order_relaxed);
    return value_;
  }

 private:
  std::atomic<uint64_t> version_{0};
  mutable std::mutex mutex_;
  std::shared_ptr<const Value> value_;
};

}  // namespace syntick
