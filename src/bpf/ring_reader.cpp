#include "bpf/ring_reader.hpp"

#include <bpf/libbpf.h>

#include "bpf/object.hpp"

namespace syntick {
namespace {

int call_handler(void* handler, void* record, size_t size) {
  return (*static_cast<RingReader::Handler*>(handler))({static_cast<uint8_t*>(record), size}) ? 0 : -1;
}

}  // namespace

RingReader::RingReader(int descriptor, Handler handler)
    : descriptor_(descriptor),
      handler_(std::move(handler)),
      ring_(ring_buffer__new(descriptor, call_handler, &handler_, nullptr), ring_buffer__free) {
  if (ring_ == nullptr) check_bpf_result(-errno, "map a BPF ring buffer");
}

void RingReader::read_records() { ring_buffer__consume(ring_.get()); }

}  // namespace syntick
