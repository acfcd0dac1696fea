// The AF_XDP socket of one receive queue, with separate frames for SYNs and for replies.
#pragma once

#include <optional>
#include <vector>

#include "base/interface.hpp"
#include "filter/xdp_socket.hpp"

namespace syntick {

class QueueSocket : public XdpSocket {
 public:
  QueueSocket(const Interface& interface, uint32_t queue_index);

  // Whether the device has a transmit queue with this socket's index. Requires a device that is up, and a
  // socket that no other thread uses.
  bool probe_transmit_queue();

  // The offset of an unused frame, which the caller must pass to queue_frames.
  std::optional<uint64_t> allocate_reply_frame() {
    return free_count_ == 0 ? std::nullopt : std::optional(free_offsets_[--free_count_]);
  }
  // Sends the queued replies and reclaims the frames of earlier ones. Returns false if some remain queued.
  bool flush_replies();

 private:
  std::vector<uint64_t> free_offsets_;
  size_t free_count_;
  bool has_queued_probe_ = false;
};

}  // namespace syntick
