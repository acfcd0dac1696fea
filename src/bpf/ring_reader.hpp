// Reads a BPF ring buffer without system calls.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

struct ring_buffer;

namespace syntick {

class RingReader {
 public:
  // Takes one record, which is valid during the call. Returns false to end read_records() after it.
  using Handler = std::function<bool(std::span<const uint8_t> record)>;

  RingReader(int descriptor, Handler handler);
  RingReader(const RingReader&) = delete;
  RingReader& operator=(const RingReader&) = delete;

  // Calls the handler until it returns false or the ring is empty.
  void read_records();
  // Readable while the ring has records.
  int get_descriptor() const { return descriptor_; }

 private:
  int descriptor_;
  Handler handler_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> ring_;
};

}  // namespace syntick
