#include "clients/delay_queue.hpp"

#include <algorithm>
#include <utility>

namespace syntick::lab {
namespace {

constexpr uint32_t kRouteBitCount = 8;

}  // namespace

void DelayQueue::push_packet(int64_t due_ns, Route route, PacketView packet) {
  // Rounds up, so that no packet is early.
  const auto index =
      static_cast<size_t>(std::max<int64_t>((due_ns + kTickNs - 1) / kTickNs - first_tick_, 0));
  if (index >= buckets_.size()) buckets_.resize(index + 1);
  Bucket& bucket = buckets_[index];
  if (bucket.capacity() == 0 && !spare_buckets_.empty()) {
    bucket = std::move(spare_buckets_.back());
    spare_buckets_.pop_back();
  }
  uint8_t header[sizeof(uint32_t)];
  store_raw(header, packet.size << kRouteBitCount | static_cast<uint32_t>(route));
  bucket.insert(bucket.end(), std::begin(header), std::end(header));
  bucket.insert(bucket.end(), packet.data, packet.data + packet.size);
}

int64_t DelayQueue::get_next_due_ns(int64_t limit_ns) const {
  int64_t due_ns = first_tick_ * kTickNs;
  for (const Bucket& bucket : buckets_) {
    if (!bucket.empty() || due_ns >= limit_ns) return std::min(due_ns, limit_ns);
    due_ns += kTickNs;
  }
  return limit_ns;
}

std::span<const DelayedPacket> DelayQueue::pop_due_packets(int64_t now_ns) {
  popped_packets_.clear();
  popped_bucket_.clear();
  if (popped_bucket_.capacity() != 0) spare_buckets_.push_back(std::exchange(popped_bucket_, {}));
  for (; popped_bucket_.empty() && first_tick_ * kTickNs <= now_ns; ++first_tick_) {
    if (buckets_.empty()) continue;
    popped_bucket_ = std::move(buckets_.front());
    buckets_.pop_front();
  }
  for (size_t offset = 0; offset < popped_bucket_.size(); offset += 64)
    __builtin_prefetch(&popped_bucket_[offset]);
  for (size_t offset = 0; offset < popped_bucket_.size();) {
    const auto header = load_raw<uint32_t>(&popped_bucket_[offset]);
    const PacketView packet{&popped_bucket_[offset + sizeof(header)], header >> kRouteBitCount};
    popped_packets_.push_back({static_cast<Route>(header & 0xff), packet});
    offset += sizeof(header) + packet.size;
  }
  return popped_packets_;
}

}  // namespace syntick::lab
