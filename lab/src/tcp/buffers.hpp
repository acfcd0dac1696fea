// The byte queues of a TcpConnection.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace syntick::lab {

// A contiguous FIFO that releases its memory whenever it is empty.
class SendQueue {
 public:
  void append(std::span<const uint8_t> bytes);
  void remove_prefix(uint32_t size);
  const uint8_t* get_data() const { return storage_.get() + begin_; }
  uint32_t get_size() const { return end_ - begin_; }

 private:
  void release_storage();

  std::unique_ptr<uint8_t[]> storage_;
  uint32_t capacity_ = 0;
  uint32_t begin_ = 0;
  uint32_t end_ = 0;
};

// Sequence numbers from `begin` to before `end`.
struct SequenceRange {
  uint32_t begin;
  uint32_t end;
};

// Segments that arrived after a gap, in sequence order.
class ReassemblyQueue {
 public:
  struct Fragment {
    uint32_t sequence;
    bool has_fin;
    std::vector<uint8_t> bytes;
  };

  // Discards the segment if the queue is full or already holds it.
  void insert(uint32_t sequence, std::span<const uint8_t> bytes, bool has_fin);
  // Moves the first fragment to `fragment` unless it starts after `sequence`.
  bool pop_fragment(uint32_t sequence, Fragment& fragment);
  bool is_empty() const { return fragments_.empty(); }
  // The data after the last gap. The queue must not be empty.
  SequenceRange find_last_range() const;

 private:
  std::vector<Fragment> fragments_;  // descending, so that the first one is popped from the back
};

}  // namespace syntick::lab
