// Maintains a node's SampleRing, and reads it for /samples.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "packet/service_set.hpp"
#include "sample/ring.hpp"

namespace syntick {

// The headers of a packet for a service's address. This is also its layout in a reply.
struct PacketSample {
  int64_t unix_time_us;
  uint32_t weight;  // the packets that it stands for
  uint32_t packet_size;
  uint64_t header_size;
  uint8_t bytes[SampleRecord::kMaxSize];  // zero after the headers

  std::span<const uint8_t> get_headers() const { return {bytes, header_size}; }
};

struct SampleBatch {
  uint64_t next_index = 0;
  std::vector<PacketSample> samples{};
};

std::string encode_samples(const SampleBatch& batch);
// Throws unless `text` is from encode_samples().
SampleBatch decode_samples(std::string_view text);

class SampleReporter {
 public:
  static constexpr int64_t kUpdateIntervalMs = 250;
  static constexpr uint64_t kRecordsPerUpdate = 256;

  SampleRing& get_ring() const { return *ring_; }
  void set_ring(SampleRing& ring) { ring_ = &ring; }
  void set_services(const ServiceSet& services) { *services_ = services; }

  // Call at least every kUpdateIntervalMs.
  void update_interval(int64_t monotonic_ms);
  // Those that the ring still holds. An index beyond its end is that of an earlier process, and counts as 0.
  SampleBatch read_samples(uint64_t first_index) const;

 private:
  std::unique_ptr<SampleRing> own_ring_ = std::make_unique<SampleRing>();
  SampleRing* ring_ = own_ring_.get();
  std::unique_ptr<ServiceSet> services_ = std::make_unique<ServiceSet>();
  int64_t next_update_ms_ = 0;
  uint64_t update_index_ = 0;  // the ring's at the last update
};

}  // namespace syntick
