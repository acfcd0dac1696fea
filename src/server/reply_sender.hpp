// Sends replies to the neighbour that delivered each request. They bypass routing, neighbour discovery and
// connection tracking, so a forged source address creates no state on this host.
#pragma once

#include <sys/socket.h>

#include "base/file_descriptor.hpp"
#include "server/frame_queue.hpp"

namespace syntick::kernel {

class ReplySender {
 public:
  explicit ReplySender(uint32_t interface_index);

  // `reply` is an IP packet of at most kMaxReplySize bytes. Call flush() after FrameQueue::kBatchSize
  // replies.
  void add_reply(const EthernetHeader& request_header, PacketView reply);
  // Never blocks. Returns the number of replies that the interface refused.
  uint32_t flush();

 private:
  FileDescriptor socket_;
  std::array<std::array<uint8_t, kEthernetHeaderSize + kMaxReplySize>, FrameQueue::kBatchSize> frames_{};
  std::array<iovec, FrameQueue::kBatchSize> vectors_{};
  std::array<mmsghdr, FrameQueue::kBatchSize> messages_{};
  uint32_t reply_count_ = 0;
};

}  // namespace syntick::kernel
