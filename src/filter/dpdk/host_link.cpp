#include "filter/dpdk/host_link.hpp"

#include <rte_errno.h>
#include <unistd.h>

#include <utility>

#include "base/system_call.hpp"

namespace syntick {
namespace {

constexpr uint32_t kWriteBurstSize = 32;
// The workers do not wake this thread, because that would take a system call.
constexpr int64_t kPollIntervalNs = kNanosecondsPerMillisecond;

rte_ring* create_ring(const char* name, unsigned flags) {
  rte_ring* ring = rte_ring_create(name, HostLink::kRingSize, SOCKET_ID_ANY, flags);
  if (ring == nullptr) check_dpdk_result(-rte_errno, fmt::format("allocate the ring {}", name));
  return ring;
}

}  // namespace

HostLink::HostLink(FileDescriptor tap, const PoolConfig& pool_config)
    : tap_(std::move(tap)),
      pool_(create_pool("host", pool_config, SOCKET_ID_ANY)),
      to_host_(create_ring("to-host", RING_F_SC_DEQ)),
      from_host_(create_ring("from-host", RING_F_SP_ENQ | RING_F_SC_DEQ)) {}

void HostLink::run_loop(WorkerContext& context) {
  while (context.continue_running()) {
    const bool has_written = write_frames();
    if (!read_frame() && !has_written) context.wait_for_input(tap_.get(), kPollIntervalNs);
  }
}

bool HostLink::write_frames() {
  rte_mbuf* frames[kWriteBurstSize];
  const uint32_t count =
      rte_ring_dequeue_burst(to_host_, reinterpret_cast<void**>(frames), kWriteBurstSize, nullptr);
  for (const rte_mbuf* frame : std::span(frames, count)) {
    // It fails for a runt, or while the device is down, which the readiness check reports.
    [[maybe_unused]] const ssize_t size =
        write(tap_.get(), rte_pktmbuf_mtod(frame, const void*), frame->data_len);
  }
  rte_pktmbuf_free_bulk(frames, count);
  return count != 0;
}

bool HostLink::read_frame() {
  rte_mbuf* frame = rte_pktmbuf_alloc(pool_);
  if (frame == nullptr) return false;
  const uint16_t capacity = rte_pktmbuf_tailroom(frame);
  const ssize_t size = read(tap_.get(), rte_pktmbuf_mtod(frame, void*), capacity);
  if (size < 0 && errno != EAGAIN)
    check_system_call(size, "cannot read from the TAP device; was it removed?");
  // A frame that fills the buffer was truncated.
  const bool is_whole = size > 0 && size < capacity;
  if (is_whole) rte_pktmbuf_append(frame, static_cast<uint16_t>(size));
  if (!is_whole || rte_ring_enqueue(from_host_, frame) != 0) rte_pktmbuf_free(frame);
  return size > 0;
}

}  // namespace syntick
