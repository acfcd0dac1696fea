#include "router/mailbox.hpp"

#include <sys/eventfd.h>

#include <cstring>
#include <utility>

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

void Outbox::add_packets(std::span<const PacketView> packets) {
  for (const PacketView packet : packets) {
    if (packet.size <= kSmallPacketSize) {
      std::memcpy(&bytes_[size_], packet.data, kSmallPacketSize);  // a fixed size needs no call
    } else {
      std::memcpy(&bytes_[size_], packet.data, packet.size);
    }
    size_ += packet.size;
    if (size_ >= kPostSize) post_packets();
  }
}

void Outbox::post_packets() {
  if (size_ != 0) mailbox_->post_packets(std::span(bytes_).first(std::exchange(size_, 0)));
}

}  // namespace syntick::lab
