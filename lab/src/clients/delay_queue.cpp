#include "clients/delay_queue.hpp"

#include <algorithm>

namespace syntick::lab {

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

DelayQueue::Bucket DelayQueue::take_first_bucket() {
  ++first_tick_;
  if (buckets_.empty()) return {};
  Bucket bucket = std::move(buckets_.front());
  buckets_.pop_front();
  return bucket;
}

void DelayQueue::recycle_bucket(Bucket bucket) {
  if (bucket.capacity() == 0) return;
  bucket.clear();
  spare_buckets_.push_back(std::move(bucket));
}

}  // namespace syntick::lab
