// Hands packets from any router worker to one of them.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "base/file_descriptor.hpp"
#include "tunnel/framing.hpp"

namespace syntick::lab {

// Holds whole IP packets back to back.
class alignas(64) Mailbox {
 public:
  Mailbox();

  // Drops the packets if the mailbox is full.
  void post_packets(std::span<const uint8_t> packets);
  // Replaces `packets` with those posted since the last call.
  void take_packets(std::vector<uint8_t>& packets);
  uint64_t get_drop_count() const { return drop_count_; }

  // The descriptor becomes readable after a post or wake_owner(), until clear_wakeup().
  int get_descriptor() const { return wakeup_event_.get(); }
  void wake_owner() const;
  void clear_wakeup() const;

 private:
  FileDescriptor wakeup_event_;
  std::mutex mutex_;
  std::vector<uint8_t> packets_;
  std::atomic<uint64_t> drop_count_ = 0;
};

// Collects one worker's packets for a mailbox, so that it takes the lock once for many of them.
class Outbox {
 public:
  explicit Outbox(Mailbox& mailbox) : mailbox_(&mailbox), bytes_(kPostSize + kMaxUdpPayloadSize) {}

  // Copies whole packets with kSmallPacketSize readable bytes each.
  void add_packets(std::span<const PacketView> packets);
  void post_packets();

 private:
  static constexpr size_t kPostSize = 32 * 1024;

  Mailbox* mailbox_;
  std::vector<uint8_t> bytes_;
  size_t size_ = 0;
};

}  // namespace syntick::lab
