// Exchanges the host's own frames (ARP, neighbour discovery, BGP, BFD) between the workers and a TAP device.
// It has a thread of its own, because each frame takes a system call that runs the kernel's stack.
#pragma once

#include <rte_mbuf.h>
#include <rte_ring.h>

#include "base/file_descriptor.hpp"
#include "filter/dpdk/eal.hpp"
#include "node/worker_context.hpp"

namespace syntick {

class HostLink {
 public:
  static constexpr uint32_t kRingSize = 512;

  // For the frames from the host, which stay in a transmit ring of `ring_size` until it wraps.
  static PoolConfig get_pool_config(uint32_t ring_size, uint32_t mtu) {
    return {2 * kRingSize + ring_size, mtu};
  }

  HostLink(FileDescriptor tap, const PoolConfig& pool_config);

  // For any worker. Returns false, and leaves `frame` to the caller, if the ring has no room. Half of it is
  // reserved for control frames, so that a flood for the host's own address does not end BFD.
  bool pass_frame(rte_mbuf* frame, bool is_control) {
    return (is_control || rte_ring_count(to_host_) < kRingSize / 2) && rte_ring_enqueue(to_host_, frame) == 0;
  }
  // For one worker.
  uint32_t take_frames(rte_mbuf** frames, uint32_t max_count) {
    return rte_ring_dequeue_burst(from_host_, reinterpret_cast<void**>(frames), max_count, nullptr);
  }

  // Returns when the node stops. Throws if the device is removed.
  void run_loop(WorkerContext& context);

 private:
  // Both return false if there was no frame.
  bool write_frames();
  bool read_frame();

  FileDescriptor tap_;
  rte_mempool* pool_;
  rte_ring* to_host_;
  rte_ring* from_host_;
};

}  // namespace syntick
