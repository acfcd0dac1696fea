// Which frames go to which queue of the port, and which worker serves it. Steering only sets priorities: a
// worker handles any frame on any queue, and returns it on the transmit queue of the same index.
#pragma once

#include <cstdint>
#include <vector>

namespace syntick {

// Ordered by priority.
enum class QueueRole : uint8_t {
  kControl,   // ARP, neighbour discovery, BFD and BGP
  kSegments,  // TCP without the SYN flag
  kSyns,      // and whatever no rule matches
};

struct PortQueue {
  uint16_t index;
  QueueRole role;
};

// With W workers: queues 0 to W - 1 for SYNs and, if steered, W to 2W - 1 for segments and 2W for control.
struct QueueLayout {
  uint16_t worker_count = 1;
  bool is_steered = true;

  uint16_t get_queue_count() const { return is_steered ? 2 * worker_count + 1 : worker_count; }
  uint16_t get_first_segment_queue() const { return worker_count; }
  uint16_t get_control_queue() const { return 2 * worker_count; }

  // By priority. The first queue of worker 0 also transmits the host's frames.
  std::vector<PortQueue> list_worker_queues(uint16_t worker_index) const {
    std::vector<PortQueue> queues;
    if (is_steered && worker_index == 0) queues.push_back({get_control_queue(), QueueRole::kControl});
    if (is_steered)
      queues.push_back(
          {static_cast<uint16_t>(get_first_segment_queue() + worker_index), QueueRole::kSegments});
    queues.push_back({worker_index, QueueRole::kSyns});
    return queues;
  }
};

}  // namespace syntick
