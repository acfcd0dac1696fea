// Hands slot keys from the keyring's threads to packet workers without a lock.
#pragma once

#include <atomic>

#include "keyring/schedule.hpp"

namespace syntick {

// A sequence lock over two buffers: a reader never waits for a writer that was preempted.
class SharedSchedule {
 public:
  // Writers must exclude each other.
  void store_schedule(const KeySchedule& schedule) noexcept;
  // Returns the version of the copy.
  uint64_t load_schedule(KeySchedule& schedule) const noexcept;
  uint64_t get_version() const noexcept { return version_.load(std::memory_order_acquire); }

  // The first thread that sees an expiry latches it for all others, in case the clock then steps back.
  void set_expired_key(Fingerprint fingerprint) noexcept { expired_key_.store(fingerprint); }
  Fingerprint get_expired_key() const noexcept { return expired_key_.load(); }

 private:
  using Words = std::array<uint64_t, sizeof(KeySchedule) / sizeof(uint64_t)>;

  alignas(64) std::atomic<uint64_t> version_{0};
  std::atomic<Fingerprint> expired_key_{};
  std::atomic<uint64_t> buffers_[2][std::tuple_size_v<Words>]{};
};

// One for each worker thread, from KeyringWatcher::make_reader. Never allocates, locks or throws.
class KeyReader {
 public:
  explicit KeyReader(SharedSchedule& shared) : shared_(&shared) {}

  // Call once for each batch. The result stays valid until the next call. Its count is 0 without a
  // keyring, and for up to 100 ms after a clock step of more than two slots.
  const LiveKeys& get_live_keys(int64_t unix_time_ms) noexcept {
    if (!selection_.covers(unix_time_ms) || version_ != shared_->get_version() ||
        expired_key_ != shared_->get_expired_key()) [[unlikely]] {
      refresh_selection(unix_time_ms);
    }
    return selection_.keys;
  }

 private:
  void refresh_selection(int64_t unix_time_ms) noexcept;

  SharedSchedule* shared_;
  uint64_t version_ = 0;
  Fingerprint expired_key_{};
  KeySelection selection_{};
};

}  // namespace syntick
