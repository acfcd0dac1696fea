// One filter worker on some queues of a DPDK port. Never allocates or waits for a lock, and makes a system
// call only to sleep.
#pragma once

#include <span>
#include <vector>

#include "filter/dpdk/frame_queue.hpp"
#include "filter/dpdk/host_link.hpp"
#include "filter/dpdk/port.hpp"
#include "filter/filter.hpp"
#include "keyring/reader.hpp"
#include "node/worker_context.hpp"

namespace syntick {

struct DpdkCounters {
  Counter received_frames;
  Counter batches;
  Counter stolen_frames;
  Counter transmit_drops;
  Counter host_frames;
  Counter host_drops;
};

class alignas(64) DpdkWorker {
 public:
  // For each queue.
  static constexpr uint32_t kMaxHeldFrameCount = FrameQueue::kMaxHeldFrameCount + HostLink::kRingSize;

  // Without `host_link`, frames for the host are dropped.
  DpdkWorker(uint16_t index, DpdkPort& port, Filter& filter, KeyReader keys, HostLink* host_link);

  // Returns when the node stops.
  void run_loop(WorkerContext& context);
  const DpdkCounters& get_counters() const { return counters_; }

 private:
  static constexpr uint32_t kBatchSize = FrameQueue::kBatchSize;

  // One batch on its way through the worker.
  struct Batch;

  // These three return the number of frames.
  uint32_t serve_queues(int64_t now_ns);
  uint32_t serve_queue(FrameQueue& queue, int64_t now_ns);
  uint32_t transmit_host_frames();
  void sort_frames(Batch& batch);
  // False unless `frame`, with swapped addresses, has an IP packet for the port's MAC address.
  bool find_tagged_packet(rte_mbuf* frame, PacketView& packet) const;
  template <bool kIsIpv4>
  void filter_packets(Batch& batch, const LiveKeys& keys);
  bool is_for_service(PacketView packet) const;
  void pass_to_host(rte_mbuf* frame, QueueRole role);
  void transmit_frames(FrameQueue& queue, std::span<rte_mbuf*> frames);

  const uint16_t index_;
  const MacAddress mac_address_;
  Filter& filter_;
  KeyReader keys_;
  HostLink* const host_link_;
  std::vector<FrameQueue> queues_;  // by priority
  PrefetchQueue prefetch_queue_;
  DpdkCounters counters_;
};

}  // namespace syntick
