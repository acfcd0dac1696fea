#include "filter/xdp_queue_socket.hpp"

#include <sys/socket.h>

#include "base/system_call.hpp"
#include "filter/xdp_device.hpp"

namespace syntick {
namespace {

constexpr uint32_t kReceiveRingSize = 4096;
constexpr uint32_t kReplyFrameCount = 1024;
constexpr uint64_t kProbeOffset = uint64_t{1} << 40;  // outside the frame memory
// The least that Linux charges a socket's send buffer for one frame in flight.
constexpr uint32_t kFrameChargeBytes = 704;

// On igb, igc and virtio_net, replies share a hardware ring with XDP_TX, which drops a session's frame if the
// ring is full. So replies get a quarter of it.
void limit_frames_in_flight(int socket, uint32_t ring_size) {
  const int size = static_cast<int>(ring_size / 4 * kFrameChargeBytes / 2);  // Linux doubles the value
  check_system_call(setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &size, sizeof(size)),
                    "cannot set SO_SNDBUF of an AF_XDP socket to {}", size);
}

}  // namespace

QueueSocket::QueueSocket(const Interface& interface, uint32_t queue_index)
    : XdpSocket({.interface_name = interface.name,
                 .queue_index = queue_index,
                 .frame_count = kReceiveRingSize + kReplyFrameCount,
                 .receive_ring_size = kReceiveRingSize,
                 .transmit_ring_size = 2 * kReplyFrameCount}),  // also holds the probe
      free_count_(kReplyFrameCount) {
  for (uint64_t index = 0; index < get_options().frame_count; ++index)
    free_offsets_.push_back(index * kXdpFrameSize);
  refill_frames(std::span(free_offsets_).subspan(kReplyFrameCount));
  free_offsets_.resize(kReplyFrameCount + 1);
  if (const uint32_t ring_size = get_transmit_ring_size(interface); ring_size != 0)
    limit_frames_in_flight(get_descriptor(), ring_size);
}

// Linux accepts a socket on a queue that can only receive, such as those that virtio_net adds for XDP, and
// then ignores its transmit ring without an error. On any other queue it counts an invalid descriptor.
bool QueueSocket::probe_transmit_queue() {
  if (!has_queued_probe_) {
    const xdp_desc probe{.addr = kProbeOffset, .len = 1, .options = 0};
    queue_frames(std::span(&probe, 1));
    has_queued_probe_ = true;
  }
  flush_replies();
  return get_statistics().tx_invalid_descs != 0;
}

bool QueueSocket::flush_replies() {
  const bool is_flushed = flush_frames();
  // Some kernels return the probe as if it had been sent.
  for (const uint64_t offset : collect_sent_frames(std::span(free_offsets_).subspan(free_count_))) {
    if (offset != kProbeOffset) free_offsets_[free_count_++] = offset;
  }
  return is_flushed;
}

}  // namespace syntick
