// An AF_XDP socket with its own frame memory, on one queue of an interface.
#pragma once

#include <xdp/xsk.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>

namespace syntick::lab {

inline constexpr uint32_t kXdpFrameSize = 2048;

struct XdpSocketOptions {
  std::string interface_name;
  uint32_t queue_index = 0;
  uint32_t frame_count = 0;
  uint32_t receive_ring_size = 0;  // a power of two, or 0 to transmit only
  uint32_t transmit_ring_size = 0;
};

// A frame is named by its offset in the frame memory. The caller owns every frame at first, and owns it
// again when receive_frames or collect_sent_frames returns it. Only the constructor allocates or throws.
class XdpSocket {
 public:
  // Throws std::system_error.
  explicit XdpSocket(const XdpSocketOptions& options);
  XdpSocket(const XdpSocket&) = delete;  // libxdp keeps pointers to the rings
  XdpSocket& operator=(const XdpSocket&) = delete;

  int get_descriptor() const { return xsk_socket__fd(socket_.get()); }
  uint8_t* get_frame(uint64_t offset) const { return memory_.get() + offset; }

  // Gives frames to the kernel to receive into.
  void refill_frames(std::span<const uint64_t> offsets);
  // Returns the filled part of `frames`.
  std::span<xdp_desc> receive_frames(std::span<xdp_desc> frames);
  // Redirected frames that the kernel dropped for lack of ring space. Thread-safe.
  uint64_t read_receive_drop_count() const;

  // The transmit ring must have room for `frames`.
  void queue_frames(std::span<const xdp_desc> frames);
  // Has the kernel send the queued frames. Returns false if some remain queued.
  bool flush_frames();
  // Returns the filled part of `offsets`.
  std::span<uint64_t> collect_sent_frames(std::span<uint64_t> offsets);

 private:
  void create_frame_memory();
  void bind_socket();
  uint32_t get_transmit_backlog() const;

  XdpSocketOptions options_;
  xsk_ring_prod fill_ring_{};
  xsk_ring_cons receive_ring_{};
  xsk_ring_prod transmit_ring_{};
  xsk_ring_cons completion_ring_{};
  std::shared_ptr<uint8_t[]> memory_;
  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> umem_{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, void (*)(xsk_socket*)> socket_{nullptr, xsk_socket__delete};
};

}  // namespace syntick::lab
