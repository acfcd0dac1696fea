// Reads a BPF ring buffer one record at a time. Unlike libbpf's reader it can leave a record in the ring,
// where it outlives the process.
#pragma once

#include <cstdint>
#include <memory>

namespace syntick {

class RingCursor {
 public:
  explicit RingCursor(int descriptor);

  // The oldest record, which is valid until pop_record(). Null if there is none, or if it is not yet
  // complete. The producer must discard no record.
  const void* peek_record() const;
  // Requires that peek_record() has returned a record.
  void pop_record();

 private:
  uint32_t* get_header() const;

  size_t page_size_;
  size_t data_size_;
  std::shared_ptr<uint64_t> consumer_position_;
  std::shared_ptr<uint64_t> producer_position_;  // the data follows its page twice, so no record wraps
};

}  // namespace syntick
