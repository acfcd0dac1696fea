#include "keyring/reader.hpp"

#include <bit>

namespace syntick {

void SharedSchedule::store_schedule(const KeySchedule& schedule) noexcept {
  const uint64_t version = version_.load(std::memory_order_relaxed) + 1;
  Words words;
  __builtin_memcpy(words.data(), &schedule, sizeof(schedule));
  for (size_t index = 0; index < words.size(); ++index) {
    buffers_[version % 2][index].store(words[index], std::memory_order_release);
  }
  version_.store(version, std::memory_order_release);
}

uint64_t SharedSchedule::load_schedule(KeySchedule& schedule) const noexcept {
  Words words;
  uint64_t version = 0;
  // A buffer is overwritten only after the version has moved past it.
  do {
    version = get_version();
    for (size_t index = 0; index < words.size(); ++index) {
      words[index] = buffers_[version % 2][index].load(std::memory_order_acquire);
    }
  } while (version != get_version());
  schedule = std::bit_cast<KeySchedule>(words);
  return version;
}

void KeyReader::refresh_selection(int64_t unix_time_ms) noexcept {
  // Read first: the latch is overwritten only after the schedule has lost the key that it names.
  expired_key_ = shared_->get_expired_key();
  KeySchedule schedule;
  version_ = shared_->load_schedule(schedule);
  if (schedule.window_count == kMaxBaseKeys) {
    const SlotWindow& inactive = schedule.windows[1];
    if (unix_time_ms >= inactive.expiry_unix_time_ms) {
      expired_key_ = inactive.fingerprint;
      shared_->set_expired_key(expired_key_);
    }
    if (inactive.fingerprint == expired_key_) schedule.window_count = 1;
  }
  selection_ = select_live_keys(schedule, unix_time_ms);
}

}  // namespace syntick
