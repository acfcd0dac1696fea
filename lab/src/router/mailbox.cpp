#include "router/mailbox.hpp"

#include <sys/eventfd.h>

#include "base/system_call.hpp"

namespace syntick::lab {
namespace {

constexpr size_t kCapacity = 32 << 20;

}  // namespace

Mailbox::Mailbox()
    : wakeup_event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot create an eventfd")) {}

void Mailbox::post_packets(std::span<const uint8_t> packets) {
  std::unique_lock lock(mutex_);
  if (packets_.size() + packets.size() > kCapacity) {
    ++drop_count_;
    return;
  }
  const bool was_empty = packets_.empty();
  packets_.insert(packets_.end(), packets.begin(), packets.end());
  lock.unlock();
  if (was_empty) wake_owner();
}

void Mailbox::take_packets(std::vector<uint8_t>& packets) {
  packets.clear();
  const std::lock_guard lock(mutex_);
  packets.swap(packets_);
}

void Mailbox::wake_owner() const { eventfd_write(wakeup_event_.get(), 1); }

void Mailbox::clear_wakeup() const {
  eventfd_t wakeup_count = 0;
  eventfd_read(wakeup_event_.get(), &wakeup_count);
}

}  // namespace syntick::lab
