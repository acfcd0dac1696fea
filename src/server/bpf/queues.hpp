// The ring buffers from the server's BPF programs to its workers.
#pragma once

#include "server/bpf/sockets.hpp"

namespace syntick::kernel {

struct QueuedFrame {
  FrameHeader header;
  uint8_t bytes[kMaxFrameSize];
};

SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY_OF_MAPS, uint32_t, uint32_t, kMaxQueueCount> queues{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, QueuedFrame, 1> frame_buffer{};

// The first worker gets every SYN while it keeps up, so that the others sleep. Beyond that the worker is
// random, so that no choice of tuples can overload one.
SYNTICK_INLINE uint32_t select_syn_worker(uint32_t worker_count) {
  constexpr int64_t kMaxBacklogSize = 64 << 10;  // about 500 SYNs, or 2 ms of work
  void* first_queue = bpf::find_value(queues, uint32_t{kFirstSynQueue});
  if (first_queue != nullptr &&
      bpf::call_helper<BPF_FUNC_ringbuf_query>(first_queue, uint64_t{BPF_RB_AVAIL_DATA}) < kMaxBacklogSize) {
    return 0;
  }
  return bpf::call_helper<BPF_FUNC_get_prandom_u32, uint32_t>() % worker_count;
}

SYNTICK_INLINE uint32_t select_admission_worker(const Flow& flow) {
  return uint64_t{hash_client(flow)} * kAdmissionWorkerCount >> 32;
}

// The frame's size without the Command of an injected frame.
SYNTICK_INLINE uint64_t get_frame_size(const __sk_buff* packet, const FrameHeader& header) {
  return packet->len - (header.is_retry ? sizeof(Command) : 0);
}

// Returns this CPU's copy of the frame, or null if the frame is too large.
SYNTICK_INLINE QueuedFrame* copy_frame(__sk_buff* packet, const FrameHeader& header) {
  QueuedFrame* frame = bpf::find_value(frame_buffer, 0);
  uint64_t size = bpf::make_opaque(get_frame_size(packet, header));
  if (frame == nullptr || size > kMaxFrameSize) return nullptr;
  size = bpf::make_opaque(size);  // Linux 6.12 cannot follow the two checks once the compiler merges them
  if (size == 0) return nullptr;
  frame->header = header;
  return bpf::call_helper<BPF_FUNC_skb_load_bytes>(packet, 0, frame->bytes, size) == 0 ? frame : nullptr;
}

// `frame` is the result of copy_frame(). Returns false if it is null or the queue is full.
SYNTICK_INLINE bool enqueue_frame(uint32_t queue_index, const SharedState& state, const __sk_buff* packet,
                                  const QueuedFrame* frame) {
  void* queue = bpf::find_value(queues, queue_index);
  const uint64_t flag_index = bpf::make_opaque<uint64_t>(queue_index);
  if (queue == nullptr || frame == nullptr || flag_index >= kMaxQueueCount) return false;
  const uint64_t flags = state.polling[flag_index].is_set != 0 ? BPF_RB_NO_WAKEUP : 0;
  const uint64_t size = bpf::make_opaque(get_frame_size(packet, frame->header));
  return size <= kMaxFrameSize &&
         bpf::call_helper<BPF_FUNC_ringbuf_output>(queue, frame, sizeof(FrameHeader) + size, flags) == 0;
}

SYNTICK_INLINE void report_result(const Segment& completion, uint64_t opened_count) {
  void* queue = bpf::find_value(queues, kFirstResultQueue + select_admission_worker(completion.flow));
  if (queue == nullptr) return;
  const OpenResult result{completion.flow, completion.sequence, completion.acknowledgement, opened_count};
  bpf::call_helper<BPF_FUNC_ringbuf_output>(queue, &result, sizeof(result), BPF_RB_NO_WAKEUP);
}

}  // namespace syntick::kernel
