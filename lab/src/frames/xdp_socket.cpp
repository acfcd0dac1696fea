#include "frames/xdp_socket.hpp"

#include <sys/mman.h>
#include <sys/socket.h>

#include <bit>
#include <chrono>
#include <thread>

#include "base/mapped_memory.hpp"
#include "base/system_call.hpp"
#include "bpf/object.hpp"

namespace syntick::lab {
namespace {

// The kernel releases a queue asynchronously after its previous socket is closed.
constexpr auto kBusyQueueTimeout = std::chrono::seconds(3);
constexpr auto kBusyQueueRetryInterval = std::chrono::milliseconds(10);

uint32_t load_ring_index(const uint32_t* index) { return __atomic_load_n(index, __ATOMIC_ACQUIRE); }

}  // namespace

XdpSocket::XdpSocket(const XdpSocketOptions& options) : options_(options) {
  const auto deadline = std::chrono::steady_clock::now() + kBusyQueueTimeout;
  while (true) {
    try {
      create_frame_memory();
      bind_socket();
      return;
    } catch (const std::system_error& error) {
      if (error.code().value() != EBUSY || std::chrono::steady_clock::now() > deadline) throw;
    }
    umem_.reset();
    std::this_thread::sleep_for(kBusyQueueRetryInterval);
  }
}

void XdpSocket::create_frame_memory() {
  const size_t size = size_t{options_.frame_count} * kXdpFrameSize;
  memory_ = map_zeroed_array<uint8_t>(size);
  void* memory = memory_.get();
  madvise(memory, size, MADV_HUGEPAGE);

  // Both rings hold every frame, so neither can overflow.
  const uint32_t ring_size = std::bit_ceil(options_.frame_count);
  const xsk_umem_config config{.fill_size = ring_size,
                               .comp_size = ring_size,
                               .frame_size = kXdpFrameSize,
                               .frame_headroom = 0,
                               .flags = 0};
  xsk_umem* umem = nullptr;
  check_bpf_result(xsk_umem__create(&umem, memory, size, &fill_ring_, &completion_ring_, &config),
                   "register AF_XDP frame memory (requires CAP_NET_RAW and CAP_IPC_LOCK)");
  umem_.reset(umem);
}

void XdpSocket::bind_socket() {
  xsk_socket_config config{};
  config.rx_size = options_.receive_ring_size;
  config.tx_size = options_.transmit_ring_size;
  config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
  config.bind_flags = XDP_COPY | XDP_USE_NEED_WAKEUP;  // without the latter, poll() would transmit
  xsk_socket* socket = nullptr;
  const int result =
      xsk_socket__create(&socket, options_.interface_name.c_str(), options_.queue_index, umem_.get(),
                         config.rx_size == 0 ? nullptr : &receive_ring_, &transmit_ring_, &config);
  check_bpf_result(result, fmt::format("bind an AF_XDP socket to queue {} of {}{}", options_.queue_index,
                                       options_.interface_name,
                                       result == -EBUSY ? " (stop the process that uses it)" : ""));
  socket_.reset(socket);
}

void XdpSocket::refill_frames(std::span<const uint64_t> offsets) {
  uint32_t index = 0;
  const uint32_t count = xsk_ring_prod__reserve(&fill_ring_, offsets.size(), &index);
  for (const uint64_t offset : offsets.first(count)) *xsk_ring_prod__fill_addr(&fill_ring_, index++) = offset;
  xsk_ring_prod__submit(&fill_ring_, count);
}

std::span<xdp_desc> XdpSocket::receive_frames(std::span<xdp_desc> frames) {
  uint32_t index = 0;
  frames = frames.first(xsk_ring_cons__peek(&receive_ring_, frames.size(), &index));
  for (xdp_desc& frame : frames) frame = *xsk_ring_cons__rx_desc(&receive_ring_, index++);
  xsk_ring_cons__release(&receive_ring_, frames.size());
  return frames;
}

uint64_t XdpSocket::read_receive_drop_count() const {
  xdp_statistics statistics{};
  socklen_t size = sizeof(statistics);
  getsockopt(get_descriptor(), SOL_XDP, XDP_STATISTICS, &statistics, &size);
  return statistics.rx_dropped + statistics.rx_ring_full;
}

void XdpSocket::queue_frames(std::span<const xdp_desc> frames) {
  uint32_t index = 0;
  const uint32_t count = xsk_ring_prod__reserve(&transmit_ring_, frames.size(), &index);
  for (const xdp_desc& frame : frames.first(count)) *xsk_ring_prod__tx_desc(&transmit_ring_, index++) = frame;
  xsk_ring_prod__submit(&transmit_ring_, count);
}

uint32_t XdpSocket::get_transmit_backlog() const {
  return transmit_ring_.cached_prod - load_ring_index(transmit_ring_.consumer);
}

bool XdpSocket::flush_frames() {
  // One call sends at most 32 frames.
  uint32_t backlog = get_transmit_backlog();
  while (backlog != 0) {
    send(get_descriptor(), nullptr, 0, MSG_DONTWAIT);
    const uint32_t previous_backlog = std::exchange(backlog, get_transmit_backlog());
    if (backlog == previous_backlog) break;
  }
  return backlog == 0;
}

std::span<uint64_t> XdpSocket::collect_sent_frames(std::span<uint64_t> offsets) {
  uint32_t index = 0;
  offsets = offsets.first(xsk_ring_cons__peek(&completion_ring_, offsets.size(), &index));
  for (uint64_t& offset : offsets) offset = *xsk_ring_cons__comp_addr(&completion_ring_, index++);
  xsk_ring_cons__release(&completion_ring_, offsets.size());
  return offsets;
}

}  // namespace syntick::lab
