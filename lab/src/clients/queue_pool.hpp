// Millions of mostly empty FIFO queues, 8 bytes each, whose elements live in one shared pool.
#pragma once

#include <cstdint>

#include "base/huge_pages.hpp"

namespace syntick::lab {

struct PooledQueue {
  static constexpr uint32_t kEnd = UINT32_MAX;

  uint32_t head = kEnd;
  uint32_t tail = kEnd;

  bool is_empty() const { return head == kEnd; }
};

template <class Value>
class QueuePool {
 public:
  explicit QueuePool(size_t expected_count = 0) { nodes_.prefault_memory(expected_count + 1); }

  const Value& get_front(const PooledQueue& queue) const { return nodes_[queue.head].value; }

  void push_back(PooledQueue& queue, const Value& value) {
    uint32_t index = free_index_;
    if (index == PooledQueue::kEnd) {
      index = static_cast<uint32_t>(nodes_.size());
      nodes_.emplace_back();
    }
    free_index_ = nodes_[index].next;
    nodes_[index] = {value, PooledQueue::kEnd};
    (queue.is_empty() ? queue.head : nodes_[queue.tail].next) = index;
    queue.tail = index;
  }

  Value pop_front(PooledQueue& queue) {
    const uint32_t index = queue.head;
    queue.head = nodes_[index].next;
    nodes_[index].next = free_index_;
    free_index_ = index;
    return nodes_[index].value;
  }

 private:
  struct Node {
    Value value{};
    uint32_t next = PooledQueue::kEnd;
  };

  ChunkedArray<Node> nodes_;
  uint32_t free_index_ = PooledQueue::kEnd;
};

}  // namespace syntick::lab
